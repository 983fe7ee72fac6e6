# An erasure stayed complete when its bytes came back

- **Found by:** an independent tester, which was a model, for the written-off region, and the developers for put-backs.
- **How it showed:** `db show` said complete beside a written-off region that had returned, and between a put-back and
  its purge.
- **Cause:** Edges' replies about finished erasures were thrown away, and a store that was put back was looked at only
  after its reseed.
- **Fix:** Each edge says which batch its disk was last rid of, and later erasures are unfinished again until it catches
  up. So is one that a dead edge says it keeps. A lake node whose store is behind goes by the stored `head`.
- **Not taken:** Reopening whenever an edge is busy with the batch. Every new or restarted edge is.
- **Second fix:** That showed only at the next look, up to 20 s later, or never while no lake node ran. Now a call that would say "complete" first has the committer's node
  take a look, and reads the catalog again. If none has in 10 s, it says "incomplete", and why. It asks with `Nudge`, which only edges were sent before, so no message has changed.
- **During an update:** A lake node of 0.4.0 answers `Nudge` without a look, and the first answer counted, even if that node wasn't the committer. A tester, also a model, saw
  that in the code. Each node is now asked for its profile first, and such a node is passed over. So while the committer is of 0.4.0, updated nodes call no erasure complete.
  Going by the version's name failed, as the tests' build of 0.4.0 calls itself 0.3.0. It goes by the cluster versions that the node speaks.
- **Not taken:** Passing the route on to a lake node. It would fail just when the operator needs to hear that an erasure waits for one.
- **Cost and limits:** While the lake, the store or the catalog is in trouble, finished erasures read as incomplete. Beside a silent edge the call takes some seconds.
  A disk that is put back goes unseen until its edge starts. Until an update from 0.4.0 is finalized, a region
  that is put back doesn't reopen an erasure, though it is purged. A new edge that restarts before its first purge
  reopens them until that is done.
- **Tests:** `leak_erasure_stays_complete_when_a_written_off_region_returns_with_its_rows`,
  `leak_erasure_reads_as_complete_between_a_put_back_and_its_purge`.
  `leak_erasure_reads_as_complete_just_after_a_put_back` shows the second fix, and `leak_lake_node_of_0_4_0_vouches_for_an_erasure_with_no_look` the update.
  `leak_unfinalized_cluster_calls_an_erasure_complete_beside_a_put_back_region` is expected to fail, as an edge of 0.4.0
  has no way to say what its disk was rid of.
