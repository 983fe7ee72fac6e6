//! The cases in `tests/cases/limits`.

cases! {
    loss_write_off_ends_its_wait_when_a_regions_clocks_are_set,
    loss_written_off_group_acknowledges_writes,
    loss_written_off_group_keeps_a_lease_from_before_it_was_shortened,
    promise_restart_beside_a_dead_member_stops_the_group,
    wrong_write_sent_again_without_a_key_is_applied_twice,
}
