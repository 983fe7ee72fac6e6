//! The cases in `tests/cases/cluster`.

cases! {
    loss_longer_retention_is_ignored_and_history_expires,
    loss_one_lake_nodes_shorter_retention_expires_history,
    loss_region_listed_as_spanning_does_not_span,
    loss_reused_node_id_seats_two_members_on_one_machine,
    loss_spanning_region_stops_spanning_after_evacuation,
    promise_all_is_well_with_a_dead_member_in_every_group,
    stop_third_region_of_one_edge_blocks_write_off,
    wrong_refused_move_happens_later,
}
