# A lake node that had missed an announcement read nothing in a full store

- **Found by:** CI, where `wrong_snapshot_falls_if_the_lake_restarts_on_a_store_that_is_put_back_and_full` failed by chance, and so refused a landing. Its first half then failed
  once in 48 runs on 0.5.0, so the bug is old.
- **How it showed:** A lake node restarted, the store filled, and the committer died. The node refused every query of the present until the store had room.
- **Cause:** Such a node answers only if the last commit was [announced to it](../newest-snapshot.md). Each commit was announced once. The commit that gives a returning node its shards is
  made while that node still refuses connections, so the announcement can be lost. An idle lake makes no other for 20 s.
- **Fix:** A node that reads a commit which was not announced to it keeps the id and volunteers. The committer takes that as an acknowledgement, and says whether the commit is its last.
  The node does so at each read of `head`, and before it answers a query.
- **Dropped:** Taking the committer's ordinary word as an announcement. A committer that has been alone gives out its next id at once, and would not know that it has a witness again.
  Repeating announcements every second was dropped too: a stalled node would always have a stale one waiting in its socket.
- **Cost:** One small call when a node reads a commit before it hears of it. It needs cluster version 5.
- **Test:** `stop_lake_node_that_missed_an_announcement_reads_nothing_in_a_full_store`, which failed four times of four without the fix.
