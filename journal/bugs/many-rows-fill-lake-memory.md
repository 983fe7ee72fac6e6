# One transaction of many small rows filled lake nodes' memory

- **Found by:** the review of 0.3.0.
- **How it showed:** 6 million rows took each node that had their shard past its budget.
- **Cases:** `stop_commit_of_many_rows_fills_lake_memory`.
- **Cause:** Shredding held a whole file's rows twice. Ingest grew its list of rows by doubling, and copied half of it
  to sort it.
- **Fix:** Shredding holds a million rows at most, and streams the tables that have more. Ingest sizes its list once
  and sorts it in place, which still takes 64 bytes a row.
- **Data that it reached:** None was harmed.
- **Cost:** A streamed table's files are read twice.
- **Tests:** `lake`: `tables_with_too_many_rows_to_hold_are_shredded_all_the_same`, and the case.
