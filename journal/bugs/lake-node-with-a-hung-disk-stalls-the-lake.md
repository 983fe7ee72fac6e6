# A lake node whose disk hangs stalls the lake and its queries

**Found by** a tester of 0.5.0, a model.

**How it showed.** Writes stopped reaching the lake, queries that edges passed to that node never ended, and `status` said that all was well.

**Cause.** Each commit wrote the highest snapshot id to a file, on an async thread and under the witness's lock. Each query waited for its audit entry's sync with no limit. Only edges watched their disks.

**Fix.** A thread of its own writes the id. Whoever tells of an id waits for that for at most half a second, and not at all once the disk is behind. The note in memory is written first, so a file that is behind still counts as none.
An audit entry that the disk has not taken in a second goes to the catalog too. The cache on disk had the same fault: its reads now give way to the store after 2 s, and it can no longer take all the threads for blocking work.
A lake node syncs one byte every 2 s. If that takes 6 s, it fails `/ready` and `status` names it. Edges try the lake nodes that are ready first.

**Dropped.** The node doesn't give up its shards, since it now ingests and commits as well as before. If it doesn't, [the rule for slow nodes](../slow-lake-nodes.md) relieves it.

**Cost.** One small sync every 2 s. Queries that are sent straight to such a node take a second longer, and those that need its disk, to spill or for a copy of the past, still wait for it.
If the disk hangs, the node is then moved to a new container, and the store is both put back and full, the file may hold an older id than the node gave out.

**Tests.** `lake/stop_lake_node_whose_disk_hangs_keeps_its_work_and_stalls_the_lake` and `lake/stop_queries_at_sound_edges_hang_while_one_lake_nodes_syncs_hang`.
