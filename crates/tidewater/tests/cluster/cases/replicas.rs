//! The cases in `tests/cases/replicas`.

cases! {
    stop_caller_with_no_token_keeps_every_other_edge_from_stopping,
    loss_late_request_deletes_the_note_of_a_longer_lease,
    loss_replica_that_is_set_aside_lacks_its_last_writes,
    loss_two_homes_after_a_lease_is_lengthened_without_the_catalog,
    promise_two_edges_of_a_group_are_both_told_that_they_may_stop,
    stop_group_that_restarts_beside_one_cut_link_never_serves,
}
