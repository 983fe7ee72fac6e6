# Repairs swamped the members that lent

**Found by:** a tester of 0.5.0, a model.

**How it showed:** With 2% of a busy leader's blocks damaged, its reads still failed after 90 s, and `status` advised deleting the database. One follower's read errors stopped writes at the sound leader.

**Cause:** A member asked for 16 spans again and again, whether or not it had just done so. A lender queued each ask on the thread that writes its checkpoints, with no bound, and replayed all of the
database's changes for each. The answers came too late to be of use, and the checkpoints fell behind.

**Fix:** A member has at most 16 asks under way. A lender has one job for each group in line with its checkpoints, and a queue of 32 with no repeats behind it. It chooses the revision when the job begins,
and replays only the span's changes. A member that finds no lender also tries its own disk, whose error may have passed. `status` reports a page only once every healthy member has said that it lacks it.
The fix's tester still got the advice to delete a database while all three disks failed to read. So from cluster version 5 an answer says whether a read failed, and then doesn't count.

In the case, the scan was right 1 s after the damage.

**Dropped:** Asking for nothing while the disk counts as failing. A disk with many bad blocks goes on failing until they are repaired.

**Cost:** None that we know.

**Tests:** `stop_damage_on_one_leader_swamps_the_peers_that_should_repair_it` and `stop_one_followers_read_errors_stop_writes_at_the_sound_leader`.
