# A Python script that opened a savepoint was lost in silence (partly open)

Found by the tester of clients. Its case was `loss_python_script_that_opens_a_savepoint_is_accepted_and_lost`. No release had it.

**How it showed.** `executescript("SAVEPOINT s; INSERT …;")` and `commit()` both succeeded, and the row was gone.

**Cause.** The client closes its session with such a script. The fix of `wrong_python_transaction_after_a_failed_script_is_not_atomic` then told it that no
transaction was open, so `commit()` sent nothing.

**Fix.** That is said only if a step failed. Otherwise `commit()` raises, as in 0.3.0.

**Failed attempts.** Failing the whole batch, and answering with HTTP status 400: the client hides both. Keeping the session and giving a baton despite the close: the client drops it.

**A write before that `commit()`** came with no `BEGIN`, committed alone, and outlasted `rollback()`. It is now refused (`hrana/src/stray.rs`). The client names
itself in a header, and leaves its stream open after a statement only if it believes that it is in a transaction. A script's statements want no rows, and are let through.

**Still open.** A write with `RETURNING` goes through a cursor, which is never closed with its request, so it looks the same under `isolation_level=None`.
Refusing it would break those programs.

**A second fix, undone.** The client keeps the `base_url` of a reply that closes its stream. Such a reply named `/db/NAME/in/closed/`, where each statement was refused until a
rollback. The tester of fixes found that this was worse. The client hides those refusals too in a script, so every later script was dropped in silence, even a whole
`BEGIN … COMMIT`. And behind nginx the URL led the connection past its proxy, or to a 404, for good.

**Not taken.** Keeping the transaction, with its baton in the URL: proxies log URLs.

**Tests.** In `tests/clients/python`: `test_the_commit_of_a_script_that_left_a_savepoint_open_fails`, `test_scripts_after_such_a_script_still_run`,
`test_a_write_after_such_a_script_is_refused_and_the_connection_recovers`, and `test_a_write_with_returning_after_such_a_script_waits_for_the_commit`, which is expected to fail.
