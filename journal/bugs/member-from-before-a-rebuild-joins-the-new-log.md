# A member from before its group was rebuilt joined the new log (fixed)

[Incarnations](../incarnations.md) have replaced the leap that is described here, and closed all that this file calls open.

**Found by** the tester of the operator's tools. Every edge is emptied and reseeded, and one is later put back from an image of before that. It panicked, as a write didn't follow its database's position.
If its terms were the higher it was elected, the two sound members panicked at every start, and acknowledged writes were gone from the home.

**Cause.** An emptied group is founded again under its id, with terms and indexes from 1. The old member's entries then match the new log's, or outrank them.
A group that is put back and reseeded has the same fault beside a member with the newer disk that was given up.

**Fix.** A reseeded group's leader leaps to a term that is the reseed's time in microseconds. That is only another value in the same messages and files.
Each member checkpoints when it applies the leap, and drops the log before it, where ids are ambiguous. So a member with no later entry gets a copy.
The receiver now compares a copy's term as well as its index, since the old log may be the longer, and mends no copy from a replica of before a leap.

**Not taken.** Starting every founded group at the clock's term. Emptied edges found a catalog by themselves, and that would then overwrite the real one when their disks came back one at a time.

**Data that it reached.** A group that an earlier release reseeded leaps when it next has a leader. A member that has already mixed two logs isn't detected: start it on an empty folder.

**Cost.** An urgent checkpoint for each reseeded group, a whole copy for a member that was down meanwhile, and 7 more bytes for each term in that group's messages and log.

**Still open.** From the founding until the checkpoint after the reseed, the two logs can't be told apart. That needs a name for each history in Raft's messages.
Requests for damaged pages name no history either, so an old member could answer one before its copy arrives. That was not reproduced.

**Tests.** In the edge's scenarios, `r5_members_from_before_a_rebuild_take_the_new_history` and `r5_a_member_with_writes_that_a_reseed_gave_up_takes_the_new_history`, and the case `stop_member_from_before_a_rebuild_joins_the_new_log`.

**Open too,** from the tester of fixes, and too late for any attempt:

- Only a reseeded group leaps. One that was idle when its region was put back, or that is newer than a restored backup, reuses its ids all the same
  (`stop_member_from_before_a_reseed_stops_the_groups_that_were_idle`, and in CI `a_member_from_before_an_idle_group_was_put_back_takes_the_new_history`).
  The old member used to crash at once on the reseeded group's log, which spared the idle ones. Now it lives, and leaves them with no leader. In two runs of six, a restart then
  crashed the sound members, at every later start too. The fix stays, as the old bug did that too, and lost writes. Having every group on a put-back edge leap should mend it.
- An edge that had left a group joins again only once the log is as long as when it left, whatever the term (`raft/inbox.rs`,
  `stop_edge_put_back_from_when_it_was_drained_never_rejoins`). It should also join if the term has leapt.
