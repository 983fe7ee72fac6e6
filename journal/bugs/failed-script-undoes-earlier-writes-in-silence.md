# A Python script that failed undid earlier writes, and `commit()` then succeeded

- **Found by:** an independent tester, which was a model.
- **How it showed:** An insert, a script that failed before its `COMMIT`, another insert and `commit()` raised nothing, and kept only the second row.
- **Cause:** The client closes its stream with such a script, which rolls back. The server then told it that it was in autocommit. That
  is right for a transaction that the script began, and hid the loss of one that was open before.
- **Fix:** If earlier requests began the transaction, the client goes on believing in it, so its next write or `commit()` is refused.
  By itself that would make its `rollback()` fail too, so a `ROLLBACK` in that state now succeeds. One older test expected that failure
  after a lost savepoint, and now expects success, as SQLite gives.
- **Cost:** SQLite would keep the transaction open. The client has closed it, so the app must run it again.
- **Tests:** `loss_python_script_rolls_back_earlier_writes_and_commit_succeeds`, which failed before, and
  `test_a_rollback_succeeds_after_a_script_has_ended_the_transaction`, which guards against the fix's side effect.

## A second script

The fix's tester found that if the next write was a script too, it committed alone, and `commit()` then succeeded.

- **Fix:** While the client's URL says that it is astray, a script that would only have joined its transaction is refused, and the client stays astray. So a cursor's script raises, and
  after a connection's, which hides the error, `commit()` does.
- **A wrong guess:** that an app which sends only scripts would lose them all by this. It does, but so it does on a file, where they stay in a transaction that nobody commits.
- **Still open:** A script with `BEGIN`, `COMMIT`, `ROLLBACK` or `RELEASE`, or one that the client closes its stream with, runs as before. On a file it may have ended the transaction, so refusing it
  could drop every later script in silence. Nothing is refused where the client gets no such URL, as before an update is finalized. `loss_python_script_that_commits_after_a_failed_one_keeps_half` is marked.
- **Tests:** `loss_python_script_after_a_failed_one_hides_the_lost_transaction` and `test_no_script_commits_alone_after_one_has_ended_the_transaction`. An older test asserted that such a script commits alone, which
  breaks T2. `test_a_script_that_would_join_such_a_script_is_not_dropped_in_silence` replaces it.
