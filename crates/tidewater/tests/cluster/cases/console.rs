//! The cases in `tests/cases/console`.

cases! {
    wrong_activity_counts_an_update_that_changed_nothing fails with "expected the record and its diff to agree",
    wrong_activity_counts_replaced_rows_as_deleted fails with "'updated': 120000, 'deleted': 0}, got",
    wrong_diff_misses_changes fails with "expected the diff to show what a restore would undo",
    wrong_timeline_merges_null_keys,
}
