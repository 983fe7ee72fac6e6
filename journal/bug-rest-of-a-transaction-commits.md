# After an error had ended a transaction, its later statements each committed

**Found by** the review of 0.3.0. **Cases:** `wrong_transaction_commits_its_rest_after_a_limit`,
`wrong_transaction_commits_its_rest_after_an_oversize_row`. Each left a credit without its debit.

**Cause.** The engine rolls back at a limit. SQLite does at `OR ROLLBACK`, at `RAISE(ROLLBACK)`, and at a row that is too long
if the statement has no journal of its own. The session was then in autocommit, and nothing told its client.

**Fix.** Whenever a failed statement other than `COMMIT` or `ROLLBACK` has ended a transaction, an empty one takes its place
(`runner/failed.rs`). Every statement in it fails with `CONFLICT`, `get_autocommit` says false, `ROLLBACK` ends it, and `COMMIT`
ends it and fails. Requests, batches and scripts all pass there.

**Not chosen.** A journal for every statement would let a transaction outlive a row that is too long. It would also change what
other errors leave behind, from what SQLite does. The manual said that such a row fails only its statement, and now says this.

**Stored data.** What was committed stays, and only the application can tell that it was part of something.

**Cost.** A program that relies on `OR ROLLBACK` or `RAISE(ROLLBACK)` must now send `ROLLBACK` after the error.

**Tests.** The cases, and `failures::whatever_error_ends_a_transaction_its_rest_fails`. The twin in the engine's suite expects
these failures where stock SQLite goes on.
