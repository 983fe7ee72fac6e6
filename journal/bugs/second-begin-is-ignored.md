# `REPEATABLE READ` was ignored after a driver's own `BEGIN`

- **Found by:** the tester of the lake.
- **How it showed:** With psycopg, one transaction counted 1 row and then 2.
- **Cases:** `wrong_repeatable_read_is_ignored_after_drivers_begin`.
- **Cause:** A `BEGIN` inside a transaction did nothing.
- **Fix:** It sets the level. Lowering the level once a snapshot is held is refused.
- **Data that it reached:** None is stored. Ask again.
- **Cost:** None.
- **Tests:** The case.
