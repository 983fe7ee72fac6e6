# A fork or restore failed at a table's limits

**Found by:** the review of 0.3.0, and the tester of the core.

**How it showed:** A table with 2,000 columns, or with a row that an added default took past 8 MiB, couldn't be forked
or restored.

**Cause:** The rowid was one column too many for a `SELECT` or an `UPDATE`. The home was sent the default as a value, and
held the row to a client's limit.

**Fix:** A home reads the rowids of a new table apart, so it can also create such a table in one statement. Such a row is selected in two halves and written with `REPLACE`. A session that is loading has no limit on a
row, so an import checks that itself.

**Tried and dropped:** Compiling SQLite with a higher limit would let in tables that no other SQLite opens.

**Data that it has reached:** None.

**Cost:** None.

**Tests:** `stop_fork_fails_at_a_tables_limits` and `a_table_at_its_limits_is_restored_exported_and_imported`.
