# Activity and diffs miscount changes (open)

Found by the testers and the review of 0.3.0. Cases: `wrong_activity_counts_an_update_that_changed_nothing`,
`wrong_activity_counts_replaced_rows_as_deleted`, `wrong_diff_misses_changes`.

**How it shows.** Activity counts an update to the same values, and a large `REPLACE` as deletes and inserts. A diff
misses R*Trees and dropped columns.

**State.** No fix has been tried.
