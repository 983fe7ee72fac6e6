# An Iceberg table was empty at any earlier time

- **Found by:** the tester of connectors.
- **How it showed:** DuckDB's `AT (TIMESTAMP => …)` counted no rows.
- **Cases:** `wrong_iceberg_table_is_empty_at_any_earlier_time`.
- **Cause:** The table's history began with its one snapshot, which says that it had no rows before.
- **Fix:** The history begins with a snapshot from 1970 whose manifest list doesn't exist, and is named so that the
  reader's error says where the past is.
- **Data that it reached:** None is stored. Ask again.
- **Cost:** Tools that list snapshots show that entry, and those that open every snapshot's manifests fail.
- **Tests:** The case.
