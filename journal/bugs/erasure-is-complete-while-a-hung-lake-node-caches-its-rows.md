# An erasure was complete while a hung lake node had its rows in a cache

- **Found by:** a tester of 0.5.0, which was a model.
- **How it showed:** A lake node that hung after the edges were purged kept the rows on its disk.
- **Cause:** Lake nodes were asked only while the edges were. The cache on disk is dropped later, when the node reads that the bucket is
  purged. Also, an edge that was put back was told of only the last 10,000 erasures.
- **Fix:** The rows count as having left the lake only once every living lake node has answered with a `head` that late. The usual checkup
  gives that, so it works during an update too. An edge is told of every erasure since its last purge. The manual lists every place that
  holds rows, and a test compares that with the nodes' folders.
- **Tried and dropped:** On paper, a new call for it. That would have had to wait for cluster version 5.
- **Cost and limits:** A lake node that is down or can't read the store holds up completion. With over 10,000 finished erasures, each look
  asks each edge one more question.
- **Tests:** `leak_erasure_is_complete_while_a_hung_lake_node_caches_its_rows`, which takes minutes and which CI leaves out,
  `promise_manual_lists_every_place_that_holds_rows`, and a test in `control/src/purges.rs`.
