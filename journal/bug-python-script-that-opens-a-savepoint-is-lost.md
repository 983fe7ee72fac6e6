# A Python script that opened a savepoint was lost in silence

Found by the tester of clients. Its case was `loss_python_script_that_opens_a_savepoint_is_accepted_and_lost`. No release had it.

**How it showed.** `executescript("SAVEPOINT s; INSERT …;")` and `commit()` both succeeded, and the row was gone.

**Cause.** The client closes its session with such a script. The fix of `wrong_python_transaction_after_a_failed_script_is_not_atomic` then told it that no
transaction was open, so `commit()` sent nothing.

**Fix.** That is said only if a step failed. Otherwise `commit()` raises, as in 0.3.0.

**Failed attempts.** Failing the whole batch, and answering with HTTP status 400: the client hides both. Keeping the session and giving a baton despite the close: the client drops it.

**What that fix broke.** Until that `commit()`, the client sent no `BEGIN`, so a write committed alone, and outlasted `rollback()` with no error.

**Second fix.** The client keeps the `base_url` of a reply that closes its stream. Such a reply now names `/db/NAME/in/closed/`. A request that comes there with no
baton starts in a lost transaction, and its reply leads back to the plain URL, since this client keeps its baton through errors. The minute after which the serverless
driver is let go doesn't apply: a refused `describe` doesn't tell this client that its transaction is over.

Under a URL that is no node's, a guess can't be tried, as the client follows no redirect, and an untried one could send its token elsewhere. It is given a
URL with a scheme that no client speaks. Its errors quote the scheme, which says to reconnect.

**Not taken.** Keeping the transaction, with its baton in the URL: proxies log URLs. Refusing a write that comes with no `close` outside a transaction: `RETURNING` goes
through a cursor, which never has one.

**Data that it reached.** Writes that committed alone stay.

**Cost.** A script that ends with `ROLLBACK TO` and no `RELEASE` now needs a `rollback()` after it, or under such a URL a new connection.

**Tests.** In `tests/clients/python`: `test_the_commit_of_a_script_that_left_a_savepoint_open_fails`, `test_no_write_after_such_a_script_is_taken_until_a_rollback` and
`test_such_a_script_ends_a_connection_whose_url_is_not_known`. The second replaces `test_a_write_after_such_a_script_waits_for_the_commit`, which expected the write to be taken.
