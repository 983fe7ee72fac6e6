# Snapshot ids fell, or named other rows

- **Found by:** the review of 0.3.0.
- **How it showed:** With the store put back, lake nodes that started before the edges, or woke from a stall, called
  an old snapshot the newest. After a restore of everything, ids were given out again.
- **Cases:** `wrong_lake_starts_alone_on_old_store`, `wrong_stalled_lake_node_answers_from_old_store`,
  `wrong_restore_from_bucket_reuses_snapshots`, `wrong_whole_cluster_put_back_reuses_snapshots`.
- **Cause:** A node asked the edges once, for a second, and took silence for consent. With every edge put back too,
  nothing knew how far ids had come.
- **Fix:** After a start or a gap of 3 s in its reads of `head`, a node needs the word of a leader or of a node with
  no gap (`canvass.rs`). A node that starts and finds none running makes ids jump. The short page of stamps gets a
  name of its own, so it never overwrites a rival's (`TWHD` version 3). A skipped id that somebody has heard of shows
  that the store is old. If the store is swapped within 3 s of a node's last read, that node still learns of it only
  from others. That can't be closed: it takes a copy that is at most a second old, and the only node that knows of the
  later snapshot may be the committer, which may have died with the store. Asking every node at each read of the newest
  snapshot would add a round trip to the farthest region, and still miss that case.
- **Data that it reached:** Ids that were given out twice stay so.
- **Cost:** With no leader in reach, a lake node that has started or lost the store refuses the newest snapshot. A
  full restart leaves a gap in the ids, and adds some bytes to `head`.
- **Tests:** The cases. What is left is expected to fail in `wrong_snapshot_falls_if_its_only_witness_goes_with_the_store`.
