# After an error had ended a transaction, its later statements each committed

**Found by** the review of 0.3.0. **Cases:** `wrong_transaction_commits_its_rest_after_a_limit`,
`wrong_transaction_commits_its_rest_after_an_oversize_row`. Each left a credit without its debit.

**Cause.** The engine rolls back at a limit. SQLite does at `OR ROLLBACK`, at `RAISE(ROLLBACK)`, and at a row that is too long
if the statement has no journal of its own. The session was then in autocommit, and nothing told its client.

**Fix.** Whenever a failed statement other than `COMMIT` or `ROLLBACK` has ended a transaction, an empty one takes its place
(`runner/failed.rs`). Every statement in it fails with `CONFLICT`, `get_autocommit` says false, `ROLLBACK` ends it, and `COMMIT`
ends it and fails. Requests, batches and scripts all pass there.

A row that is too long fails only its statement, as the manual promises. Each write in a client's transaction keeps a journal
(`sqlite/c/journals.patch`), which is played back only for that error, so other errors leave what they leave in SQLite. A
full-text index's inner statements keep none, and count on the outer one's. The first fix rolled the transaction back instead, and
weakened the manual.

**Stored data.** What was committed stays, and only the application can tell that it was part of something.

**Cost.** A program that relies on `OR ROLLBACK` or `RAISE(ROLLBACK)` must now send `ROLLBACK` after the error. A write in a
transaction copies each page that an earlier one has changed, once. One transaction of 20,000 inserts took 92, 149 and 147 ms
before, and 106, 128 and 184 ms after (medians of seven, alternating, in test builds on a busy machine). The worst runs took
209 and 808 ms. The later build also had other fixes, one of which paces heavy writers.

**Tests.** The cases, `failures::a_value_or_row_that_is_too_long_fails_only_its_statement` and
`failures::whatever_error_ends_a_transaction_its_rest_fails`. The twin in the engine's suite expects
these failures where stock SQLite goes on.
