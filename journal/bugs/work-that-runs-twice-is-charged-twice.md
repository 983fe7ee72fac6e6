# Work that ran twice was charged for both runs

**Found by** independent testers, which were models. **Cases:**
`homes/promise_batch_that_reads_before_it_writes_gets_half_its_time` and `cluster/promise_restart_fails_a_long_statement`. Both
rest on timing. For the first, `a_slow_request_that_reads_before_it_writes_has_the_lock_for_its_first_run` stands in.

**Cause.** Every slow request was first tried as a read, and a stopping leader waited only 5 s for one. A fresh clock for the
second run would break the limit that a client sees.

**Fix.** Neither runs twice. A request whose text writes takes the lock at once. A stopping edge keeps its groups until the slow
requests that it was running end, for up to 22 s before the usual 5.

**Cost.** Beside a long statement, a handover begins that much later. A statement that needs over 27 s more still fails.

Both halves were later narrowed: [the lock](slow-read-waits-as-if-it-wrote.md) and [the stop](stop-beside-a-slow-read-fails-a-write.md).
