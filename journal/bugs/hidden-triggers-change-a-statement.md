# Hidden triggers changed how SQLite ran a client's statement

- **Found by:** an independent tester, which was a model, in [generated histories](generated-histories-differ-from-sqlite.md)
- **How it showed:** A renamed table with `AUTOINCREMENT` took a row with no parent, if that was an older orphan's parent. An insert that failed on
  a foreign key set `last_insert_rowid()`, and `total_changes()` counted too many.
- **Cause:** A hidden trigger keeps such a table's counters. With any trigger, an insert of one row counts broken keys and lets them cancel.
- **Fix:** `unnoticed.patch` has SQLite decide that by declared triggers alone, and leave the others' rows out of its total.
- **Left:** Migrations run as they did, since a replay must give the same rows.
- **Tests:** `wrong_orphan_that_adopts_an_orphan_is_stored_after_a_rename` and `a_hidden_trigger_leaves_no_trace_in_a_clients_counts`.
