# Clients committed the rest of a lost transaction

Found by the tester of clients. Cases: `clients/wrong_serverless_commits_the_rest_of_a_lost_transaction`,
`clients/wrong_python_transaction_after_a_refused_commit_is_not_atomic`,
`clients/promise_http_stream_refuses_everything_after_a_failed_commit`.

**How it showed.** After a leader's crash or 5 s of idling, the serverless driver's later statements each committed.
After a `COMMIT` got `BUFFER_FULL`, Python's next transaction committed its first write alone. After any failed
`COMMIT`, Python could run nothing more.

**Cause.** A request that failed as a whole got an HTTP error, which in Hrana ends the stream, so the driver went on
without its baton. Where the failure was given inside a 200, `get_autocommit` failed too, so Python never learnt that
its transaction was over. Only WebSockets followed a client's attempts to end a transaction.

**Fix.** `hrana/src/standing.rs` holds that state for both transports, in the baton over HTTP. A request that names a
transaction fails inside its reply, step by step, and `is_autocommit` stays false until the client sends `ROLLBACK` or
`COMMIT`. A body that can't be parsed or is refused unread still gives up its baton (`salvage.rs`). Any such failure
loses the transaction, and from then on the home is only asked to roll it back.

**Options that lost.** Letting the transaction live after a passing error would have let an app that ignores errors
commit without one statement, where `@libsql/client` used to close the stream. Giving a batch's failure as its first
step's error outside a transaction too would crash Node: `migrate` never awaits its first step.

**What is left.** The serverless driver also drops its baton at a broken connection or a proxy's error. That has
[a fix of its own](serverless-driver-forgets.md).

**Data.** Parts that were committed stay. History shows each as a record of its own.

**Cost.** A transaction no longer survives `UNAVAILABLE`. Batons have format 2, so a stream that was open across the
upgrade gets one error.

**Tests.** The three cases, `js/transactions.test.js` and `test_a_connection_is_whole_again_after_its_commit_has_failed`
with the real clients, and `a_stream_stays_in_a_lost_transaction_until_told_that_it_cannot_end_it`. That one replaces a
test which expected the transaction to outlive a `COMMIT` that got `UNAVAILABLE`.

**Failed attempts.** The tester of fixes broke the first version in four ways. A `COMMIT` that was shed before it was parsed
failed as a command, so Python never read its `get_autocommit` (`clients/wrong_python_transaction_after_a_shed_commit_is_not_atomic`).
Such a body is now parsed for its shape, which `a_commit_that_is_refused_unread_fails_as_a_step_and_ends_its_transaction` tests. A
script that failed before its `COMMIT` left Python believing in a transaction that the close had ended
(`clients/wrong_python_transaction_after_a_failed_script_is_not_atomic`). Python couldn't get past the `describe` of its `ROLLBACK`
(`clients/promise_python_cannot_execute_rollback_of_a_lost_transaction`). And a stream said "rolled back" on its own word, where a
lost reply had committed (`clients/wrong_committed_transaction_is_called_rolled_back_after_an_outage`). Only the home says that now.
