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
- **Still open,** as the fix's tester found: if the next write is a script too, it commits alone, and `commit()` then succeeds
  (`loss_python_script_after_a_failed_one_hides_the_lost_transaction`, marked). Refusing it was weighed and not built: a connection's
  `executescript` hides every error, so an app that sends only scripts would lose them all.
