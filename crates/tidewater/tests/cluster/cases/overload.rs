//! The cases in `tests/cases/overload`.

cases! {
    promise_hang_up_behind_further_input_goes_unnoticed,
    stop_transaction_that_drew_a_random_rowid_always_conflicts,
    stop_writes_that_wait_for_a_transaction_get_its_commit_refused,
    wrong_shed_begin_lets_a_websockets_pipelined_statements_commit_one_by_one,
}
