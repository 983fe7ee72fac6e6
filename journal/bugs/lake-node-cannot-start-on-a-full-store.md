# A lake node couldn't start on a full store

**Found by** an independent tester, which was a model.

**How it showed.** A lake node that restarted beside a full store served no reads, and never deleted the replaced files that would have freed it.

**Cause.** Two things waited for a put: the probe of conditional puts, and the first commit, without which a node that has started calls no
snapshot the newest. Every chore waited for that snapshot.

**Fix.** If the probe is refused for want of room, it is owed, and the first put that follows must pass it. The embedded store now says 507 for a
full disk. A node that has yet to commit deletes what any `head` allows. Once its commit has failed, it reads the newest snapshot if some group's
leader has seen the lake commit in its present term, since the edges were then not put back.

**Not taken.** Reading with no such leader. A cluster that was restored into too small a bucket would give a lower id as the newest.

**Tests.** `stop_lake_node_cannot_start_while_the_store_is_full` and `stop_restarted_cluster_reads_and_frees_nothing_in_a_full_store`.
