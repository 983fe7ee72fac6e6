//! The cases in `tests/cases/clients`.

cases! {
    loss_python_rebuild_cascades_though_foreign_keys_were_turned_off,
    promise_http_stream_refuses_everything_after_a_failed_commit,
    stop_python_connection_is_tied_to_an_evacuated_region,
    stop_retry_module_hangs_on_a_stalled_edge,
    wrong_python_transaction_after_a_refused_commit_is_not_atomic,
    wrong_repeated_commit_says_to_rerun_a_committed_transaction,
    wrong_serverless_commits_the_rest_of_a_lost_transaction,
    wrong_stopping_edge_disowns_a_cursors_batch,
}
