# `tidewater dev start` returned before a lake node listened

- **Found by:** CI, where `a_revocation_that_a_whole_region_or_the_whole_lake_missed_is_no_success` once got "Connection refused".
- **Cause:** A lake node opens its port only once it has reached the store, so the command waited only for the port of its peers.
- **Fix:** It waits for the node's own port too, unless the store is down, paused or cut off from it. Tests start nodes in the same way.
- **Cost:** Starting a lake node beside a paused store takes 3 s.
- **Test:** `a_lake_node_that_has_been_started_listens_unless_it_waits_for_the_store`.

The tester of the core also saw `dev start` do nothing, 0.2 s after a `kill -9`: the large process had not ended, and still listened.
The supervisor now leaves such a request until it has. `a_node_that_is_started_just_after_it_was_killed_gets_a_new_process` goes that way,
but a small node ends too quickly to show the bug each time.
