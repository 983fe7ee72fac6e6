# Copies for sync outgrew their node, and dropped downloads

**Found by** independent testers of 0.4.0, which were models.

**How it showed.** Copies used up a lake node's files, disk and memory, and slow downloads an edge's memory. A large or busy
database's first pull never ended.

**Cause.** Only the number and size of copies were bounded, and neither a waiting call nor a download held anything.

**Fix.** Copies claim their files, and keep to half of those and half of the free disk. Their connections share about 128
MiB, and sleeping ones have no follower. An awaited copy stays, and a download holds its files for ten minutes after each
read. Its pages count against the edge's budget.

**Cost.** With a low limit on files, a node keeps fewer copies. One that opens its connection again first reads its log.

**Test.** `stop_slow_first_pull_of_a_busy_database_never_ends` and the six cases on sync in `overload/`, which are too heavy
for CI. `sync.test.js` has the stalled download.
