# After a release, reads waited for an open transaction

**Found by** an independent tester, a model. **Case:** `homes/promise_reads_wait_for_an_open_transaction_after_a_release`, which
is also the test.

**Cause.** Such a read needs the upgrade, which needs the lock.

**Fix.** If the release neither changes nor checks rows, the read is answered from a preview. If no preview can answer it, it
waits as before.

**Second fix.** A read is now answered only if it is the same with the upgrade and without, and that is as safe after a backfill. So any
release gets a preview in a database of up to 64 MiB (`homes/promise_reads_wait_for_an_open_transaction_after_a_backfill`). That can run an upgrade twice.

**Still open.** A read of what the release changes waits, and gets `UNAVAILABLE` after 10 s. So does any read of a larger database, whose preview
would outlast most transactions. Reads that name their older version go on.

This fix [showed too much](transaction-takes-back-a-previewed-version.md), and was narrowed.
