# A window's string_agg took gigabytes, whatever lake.query_memory was

Found by the review of 0.3.0. Cases: `crashes/stop_window_fills_memory`.

**How it showed.** 20,000 rows each got a copy of one list of 220 KB.

**Cause.** DataFusion's window operators reserve no memory for their results.

**Fix.** `array_agg` and `string_agg` as window functions reserve what their results will take, before those are copied
(`repeatable/lists.rs`).

**Data.** Nothing stored was wrong.

**Cost.** Such a query runs on one node.

**Tests.** `the_lists_of_a_window_count_against_the_memory_for_queries`, in place of the case, which fills memory.
