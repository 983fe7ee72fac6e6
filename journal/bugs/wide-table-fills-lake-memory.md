# Compacting a wide table filled a lake node's memory

- **Found by:** the review of 0.3.0.
- **How it showed:** 1 MB of a sparse table with 800 columns, or 1,500 added defaults, took each node past 4 GiB,
  again after every restart.
- **Cases:** `stop_wide_table_fills_lake_memory`, `stop_added_defaults_fill_lake_memory`.
- **Cause:** Batches were bounded by rows, though each NULL takes up to 16 bytes. Wide rows also made tiny row groups,
  each with metadata for every column.
- **Fix:** A batch has at most a million cells. A wide file has larger row groups, and ends at 32,768 column chunks.
- **Second cause:** The first case still failed. Parquet's writer keeps an encoder open for each of the 3,200 typed columns, at over
  a megabyte each. Files are now [encoded a column at a time](../long-jobs.md#memory).
- **Data that it reached:** None was harmed. Compaction goes on.
- **Cost:** Wide tables have more files.
- **Tests:** `lake`: `a_wide_table_is_read_in_short_batches`, and the case `stop_wide_table_fills_lake_memory`.
