# A replica that was set aside lacked its last writes

- **Found by:** Independent testers, which were models.
- **How it showed:** `parted/` lacked the only copy of a write.
- **Cause:** Only the checkpoint was moved, and entries not known to be committed were just cut.
- **Fix:** The log goes too, before the shared log drops it. A tail that no later leader of its incarnation lacked is set aside whole when a vouched history replaces it.
- **Cost and limits:** Such a member needs a copy, even if nobody was told of its tail. An edge with no room to keep it stops.
- **Tests:** `loss_replica_that_is_set_aside_lacks_its_last_writes` and `an_edge_with_no_room_to_set_a_replica_aside_stops_and_keeps_it`.
