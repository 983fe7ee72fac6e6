# `status` could miss a group that waited to be vouched for

- **Found by:** a run of the drills on a busy machine.
- **How it showed:** After `cluster vouch`, `status` named no wait and no group without a leader. One group then waited for good.
- **Cause:** By reading, since the run was not repeated. Waits came from the edges' answers, and leaders from a slower call. A
  group that elected its leader between the two was in neither list, and had missed the vouch. If the catalog didn't answer,
  groups with no leader were not listed at all.
- **Fix:** A leader's own report says that it waits. Without the catalog, the edges' lists show which groups have no leader.
- **Cost:** None.
- **Tests:** `a_group_that_began_to_wait_after_its_edge_had_answered_is_named`,
  `a_group_with_no_leader_is_named_without_the_catalog`.
