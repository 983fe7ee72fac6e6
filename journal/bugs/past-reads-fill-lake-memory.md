# Reads of the past filled a lake node's memory

**Found by:** the testers and the review of 0.3.0.

**How it showed:** Scanning 20 tables of one past kept them all in memory. 32 diffs or exports at once took a node past
its bound.

**Cause:** Nothing bounded the parts that one copy kept of its tables, or how many requests decoded row groups at once.
A diff also built its reply as JSON values, at ten times its size.

**Fix:** All copies' parts share the copies' limit. Past it, a copy forgets the parts that its request isn't using, and
then loads tables to disk. Scans of large tables take turns in half of `query_memory`, and fetches of parts in a
quarter, and both count against the node's budget. A diff keeps its rows encoded, and claims its reply until that is read.
Diffs, exports and the like may have only half of the threads.

**Tried and dropped:** A turn for each of a restore's rounds would wait while the restore holds writers back, so only
its first round takes one.

**Data that it has reached:** None.

**Cost:** Large requests wait for each other, and may make analysts' queries spill. Each table that is read has its
files' footers read first.

**Tests:** `stop_past_reads_fill_lake_memory`, `stop_diffs_at_once_fill_lake_memory` and
`stop_exports_at_once_fill_lake_memory`. With a debug build their nodes peak at 282, 439 and 267 MiB, and before the fix at
1,010, over 2,097 and 1,120. The last had a bound that it passed only at times, and now has a lower one.
