# Leaving a release out lost rows, or failed

**Found by:** the tester of the operator's tools.

**How it showed:** A table whose old one the release had kept came back empty, rows that broke a new constraint were
skipped in silence, and a release that made a full-text table couldn't be left out.

**Cause:** Only a dropped table counted as replaced, its rows were carried over with `OR IGNORE`, and virtual tables
are made by the steps that were left out.

**Fix:** A table or column that the release copies and keeps counts as replaced. A row that doesn't fit refuses the
restore. The steps that make, drop and fill the release's virtual tables stay.

**Data that it has reached:** Each restore is in the history, and can be undone.

**Cost:** None.

**Test:** `loss_restore_without_release_empties_a_replaced_table`,
`loss_restore_without_release_skips_rows_in_silence` and
`stop_restore_cannot_leave_out_a_release_with_a_search_table`.

**What the first fix got wrong,** as the tester of fixes found: the `DROP` of a temporary table stayed too, and a new
index was filled before the old values were carried over (`stop_restore_cannot_leave_out_a_release_with_a_temp_table` and
`wrong_restore_without_release_leaves_a_new_index_empty`). Such an index is rebuilt afterwards if the release rebuilt
it, and otherwise the restore is refused.

It also tested a `CHECK` on a virtual column that the load hadn't computed
(`stop_restore_without_release_tests_a_check_on_a_fake_zero`).

Those steps all ran at the release's end, so they failed if it had renamed or dropped what they read. Such a step now
runs at its own stage (`a_release_that_indexes_a_column_and_then_renames_or_drops_it_can_be_left_out`).
