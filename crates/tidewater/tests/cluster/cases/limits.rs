//! The cases in `tests/cases/limits`.

cases! {
    loss_written_off_group_acknowledges_writes,
    promise_restart_beside_a_dead_member_stops_the_group fails with "expected [1] within a minute",
    wrong_write_sent_again_without_a_key_is_applied_twice,
}
