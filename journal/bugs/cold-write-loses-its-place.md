# A write that needed pages from the disk lost its place for the lock

**Found by** a tester of 0.5.0, a model. **Case:** `overload/stop_cold_write_loses…`, which measures.
**Test:** `a_write_that_has_waited_for_the_lock_keeps_it_while_it_reads_its_pages`.

**Cause.** At each missing page the write gave up the lock, and then joined the back of the queue.

**Fix.** The queue is in order of arrival. That alone would still cost one whole transaction for each miss. So a call that has waited for the lock, and then misses a page, takes the lock and runs on a worker.

**Cost.** Such a write holds the lock while the disk reads.
