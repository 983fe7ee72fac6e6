//! The cases in `tests/cases/replicas`.

cases! {
    loss_late_request_deletes_the_note_of_a_longer_lease,
    loss_replica_that_is_set_aside_lacks_its_last_writes,
    loss_two_homes_after_a_lease_is_lengthened_without_the_catalog,
}
