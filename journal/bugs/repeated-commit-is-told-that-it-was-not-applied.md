# A repeated `COMMIT` was told that it was not applied

**Found by** an independent tester, a model. **Case:**
`homes/promise_repeated_commit_is_told_that_its_logged_update_was_not_applied`, which is also the test.

**Cause.** A row that is saved unchanged makes a record but writes no page, and four places asked only about pages.

**Fix.** They all ask `Host::has_committed`, as the making of the record does.

**A lead of the same kind.** A repeat waited for whoever held the lock, and got `UNAVAILABLE` after 10 s. The lock now knows which
transaction's request holds it. A repeat waits only for its own, and gets `OUTCOME_UNKNOWN` if that takes too long. Two tests in
the edge's `serving.rs` cover it. Neither fix costs anything.

## Behind another's slow write

A lead said that an applied `COMMIT` may get `UNAVAILABLE` if it is repeated there. 0.4.0 does that after 10 s, and 0.4.1 says at once that it committed. Which fix ended it was not traced.
The test is `wrong_repeated_commit_behind_a_slow_write_is_called_unapplied`, which CI leaves out as it rests on timing.
