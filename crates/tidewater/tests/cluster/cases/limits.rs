//! The cases in `tests/cases/limits`.

cases! {
    loss_usage_goes_when_all_edges_stop_together,
    loss_write_off_ends_its_wait_when_a_regions_clocks_are_set,
    loss_written_off_group_acknowledges_writes,
    loss_written_off_group_keeps_a_lease_from_before_it_was_shortened,
    promise_restart_beside_a_dead_member_stops_the_group fails with "expected [1] within a minute",
    promise_virtual_table_that_a_trigger_fills_passes_the_cap fails with "their cap: ['rtree', 'fts']",
    stop_emptied_database_stays_over_its_cap,
    wrong_usage_counts_the_reads_of_a_restore_or_a_pull,
    wrong_write_sent_again_without_a_key_is_applied_twice,
}
