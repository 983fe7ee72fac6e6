# An Iceberg table was empty at any earlier time

- **Found by:** the tester of connectors.
- **How it showed:** DuckDB's `AT (TIMESTAMP => …)` counted no rows.
- **Cases:** `wrong_iceberg_table_is_empty_at_any_earlier_time`.
- **Cause:** The table's history began with its one snapshot, which says that it had no rows before.
- **Fix:** For DuckDB, known by its `User-Agent`, the
  history begins with a snapshot from 1970 whose manifest list doesn't exist, and is named so that the
  reader's error says where the past is.
- **Data that it reached:** None is stored. Ask again.
- **Tried:** Giving every reader that entry. The tester of the fixes found that PyIceberg's `all_files` then fails.
- **Cost:** DuckDB lists that entry among the snapshots.
- **Tests:** The case, and `stop_iceberg_table_lists_a_snapshot_with_no_files`.
