# `tidewater dev start` returned before a lake node listened

- **Found by:** CI, where `a_revocation_that_a_whole_region_or_the_whole_lake_missed_is_no_success` once got "Connection refused".
- **Cause:** A lake node opens its port only once it has reached the store, so the command waited only for the port of its peers.
- **Fix:** It waits for the node's own port too, unless the store is down, paused or cut off from it. Tests start nodes in the same way.
- **Cost:** Starting a lake node beside a paused store takes 3 s.
- **Test:** `a_lake_node_that_has_been_started_listens_unless_it_waits_for_the_store`.
