# A libSQL replica that was killed in a sync never synced again

**Found by** an independent tester, which was a model.

**How it showed.** Each later sync failed with `WalConflict`.

**Cause.** The client commits frames before it counts them. It then asks for them again, and refuses the newer pages that it gets under those numbers.

**Fix.** Once two transactions from one frame have had no follow-up, a client that asks for that frame is sent on to a new generation, which empties its log.

**Cost.** Its syncs still fail for a second, and 20 ms for each page. It then downloads everything, as does any other client at that frame, or one that lost two replies in a row.

**Test.** `stop_replica_killed_in_a_sync_never_syncs_again`. It now puts back the file's count, so that each kill has its effect. It waited 30 s for a while, which a tester judged weaker. It has its three tries again, and a fourth only where the count had to be put back.

**Passed over.** Sending the same frames again would give out rows that have since been deleted.

## While the home is quiet

An independent tester, which was a model, found that retries at one revision counted once, and that another replica's follow-up hid the first. Each download now counts.
The test is `stop_killed_replica_never_syncs_while_its_home_is_quiet`. By reading, a replica that syncs more often than each second at that revision still hides them, until the home takes a write or it pauses.

## Slow downloads pushed each other out

An independent tester, which was a model, found that 16 replicas on slow links never ended their first sync, where 0.4.0 took 27 s. Running downloads count as given up, and so start
generations. Only four were kept, so each replica's had gone when it finished.

**Fix.** A copy keeps up to 256 generations, while they have few stops between them. A slow replica so ends in its own, wherever later ones are sent.

**Test.** `stop_replicas_on_slow_links_never_finish_their_first_sync`, and `slow_downloads_that_overlap_each_end_in_their_own_generation` in CI.

**Still open.** A replica that asks for the same frames as two slow downloads still downloads everything. A reply that waits in buffers can't be told from one that was given up.
The rule stays, as a replica that never syncs again is worse. `slow_third_replica_downloads_everything_beside_two_on_slow_links` is marked.
