# A stored column that named itself broke every export

**Found by** an independent tester, a model. **Case:** `statements/stop_own_column_computed_from_itself_breaks_every_export`,
which is also the test.

**Cause.** SQLite reports the loop only when it prepares a write, which the loader did even for no rows.

**Fix.** It prepares none for a table with no rows, and such a table can have none. Unlike a refusal, that covers stored databases
too. It costs nothing.
