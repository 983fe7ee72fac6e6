//! The cases in `tests/cases/past`.

cases! {
    loss_cancelled_restore_is_applied_by_another_node,
    loss_copy_that_meets_a_delete_is_empty,
    loss_fork_over_http_misses_acknowledged_writes,
    loss_recovery_drops_row_under_like_index,
    promise_cancel_is_forgotten_while_the_buffer_is_full,
    promise_newest_snapshot_refused_for_large_table,
    promise_past_refused_for_fts4_over_view,
    promise_past_refused_for_virtual_column,
    promise_present_refused_as_past_retention,
    wrong_cancel_of_a_repeat_denies_an_applied_restore,
    wrong_past_drops_a_row_whose_key_was_minus_zero,
    wrong_past_forgets_name_used_1000_times,
    wrong_past_misses_added_default,
    wrong_past_recomputes_rows_of_case_sensitive_session,
    wrong_repeated_restore_reports_changes_it_did_not_make,
}
