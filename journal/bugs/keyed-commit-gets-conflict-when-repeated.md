# A keyed `COMMIT` that was applied got `CONFLICT` when repeated

**Found by** an independent tester, a model. **Case:** `homes/wrong_keyed_commit_that_was_applied_gets_conflict_when_repeated`,
which is also the test.

**Cause.** The serverless driver drops its baton, so its commands were withheld. The key still went on the empty request that ends
the transaction, whose digest differed.

**Fix.** That request has no key. A second one then carries the key and the client's own commands, and names a transaction that
was never open, so it can only fetch the kept reply. A digest on the wire would have needed a new format. The two other rewrites,
of a sync push and of a lost transaction's `ROLLBACK`, were read: each makes the same request of a repeat.

**Cost.** One more call to the home, for a keyed request of a lost transaction.
