//! The cases in `tests/cases/clients`.

cases! {
    loss_pragma_with_a_comment_is_accepted_and_rows_cascade,
    loss_python_rebuild_cascades_though_foreign_keys_were_turned_off,
    loss_python_savepoint_is_accepted_and_lost,
    promise_alter_column_is_a_syntax_error_from_python,
    promise_http_stream_refuses_everything_after_a_failed_commit,
    promise_keyed_repeat_is_told_that_a_healthy_group_has_no_leader,
    promise_python_cannot_execute_rollback_of_a_lost_transaction,
    promise_write_during_a_create_is_told_to_reseed,
    stop_plain_hrana_batch_is_taken_for_the_serverless_driver,
    stop_python_connection_is_tied_to_an_evacuated_region,
    stop_retry_module_hangs_on_a_stalled_edge,
    wrong_committed_transaction_is_called_rolled_back_after_an_outage,
    wrong_python_commits_half_a_block_whose_rollback_got_a_502 fails with "the balances total 70",
    wrong_python_transaction_after_a_failed_script_is_not_atomic,
    wrong_last_inserted_id_is_zero_after_an_update,
    wrong_python_transaction_after_a_refused_commit_is_not_atomic,
    wrong_repeated_commit_says_to_rerun_a_committed_transaction,
    wrong_script_that_ends_with_keys_off_is_refused_but_applied,
    wrong_serverless_commits_the_rest_of_a_lost_transaction,
    wrong_stopping_edge_disowns_a_cursors_batch,
}
