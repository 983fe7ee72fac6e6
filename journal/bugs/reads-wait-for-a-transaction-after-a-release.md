# After a release, reads waited for an open transaction

**Found by** an independent tester, a model. **Case:** `homes/promise_reads_wait_for_an_open_transaction_after_a_release`, which
is also the test.

**Cause.** Such a read needs the upgrade, which needs the lock.

**Fix.** If the release neither changes nor checks rows, the read is answered from a preview. If no preview can answer it, it
waits as before.

**Still open.** Any other release depends on what the transaction writes, and may fail by it, so its reads wait, and get
`UNAVAILABLE` after 10 s. Reads that name their older version go on.

This fix [showed too much](transaction-takes-back-a-previewed-version.md), and was narrowed.
