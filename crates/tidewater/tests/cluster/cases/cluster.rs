//! The cases in `tests/cases/cluster`.

cases! {
    loss_longer_retention_is_ignored_and_history_expires,
    loss_one_lake_nodes_shorter_retention_expires_history,
    loss_region_listed_as_spanning_does_not_span,
    loss_reused_node_id_seats_two_members_on_one_machine,
    loss_spanning_region_stops_spanning_after_evacuation,
    promise_all_is_well_with_a_dead_member_in_every_group,
    promise_edge_cuts_the_reply_of_a_lake_node_that_is_stopping,
    promise_lake_node_out_of_edges_reach_keeps_its_shards,
    promise_lake_node_that_cannot_write_keeps_its_shards,
    promise_leader_cut_from_lake_keeps_leading,
    promise_sigterm_drops_a_short_postgres_query,
    promise_sigterm_leaves_a_restores_outcome_unknown,
    promise_slow_puts_make_lake_nodes_oust_each_other,
    stop_drained_edge_is_seated_after_its_drain_returned,
    stop_evacuation_strands_database_at_its_former_home,
    stop_large_writes_over_a_slow_link_outlive_their_lease,
    stop_spare_never_replaces_a_founder,
    stop_third_region_of_one_edge_blocks_write_off,
    stop_two_drains_at_once_are_accepted_and_never_end,
    wrong_refused_move_happens_later,
}
