# One cut link stopped a restarted group, a move or an evacuation

- **Found by:** Independent testers, which were models.
- **How it showed:** A group stayed silent once both ends of the link had restarted. A sealed database was refused, and an evacuation kept failing.
- **Cause:** Floors and a move's offers must pass between two particular nodes, and took no detour.
- **Fix:** If one is lost, later ones go by way of a third node: a member of the group for a floor, and an edge of either region for a move. The rest of Raft still takes none.
- **Cost and limits:** A member that waits for one that is down tries a detour twice a second.
- **Tests:** The cases `stop_group_that_restarts_beside_one_cut_link_never_serves`, `stop_one_cut_link_during_a_move_stops_the_database` and `stop_evacuation_beside_one_cut_link_keeps_picking_the_target_out_of_reach`.
