# A window's string_agg took gigabytes, whatever lake.query_memory was

Found by the review of 0.3.0. Cases: `crashes/stop_window_fills_memory`.

**How it showed.** 20,000 rows each got a copy of one list of 220 KB.

**Cause.** DataFusion's window operators reserve no memory for their results.

**Fix.** `array_agg` and `string_agg` as window functions reserve what their results will take, before those are copied
(`repeatable/lists.rs`). An operator that needs whole partitions gathered all its input uncounted too. It
now gets a few partitions at a time, which are reserved (`optimizer/in_parts.rs`).

**Data.** Nothing stored was wrong.

**Cost.** A query with such lists runs on one node. One partition that outgrows the memory for queries is refused.

**Tests.** `the_lists_of_a_window_count_against_the_memory_for_queries`, in place of the case, which fills memory.
Also `a_window_holds_only_a_few_partitions_and_counts_them`.
