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

## A second script (open)

The fix's tester found that if the next write is a script too, it commits alone, and `commit()` then succeeds. Any script's reply clears the client's mark,
so an empty one hides the loss too, as does a second that fails before its `COMMIT`.

- **Tried and undone:** While the client's URL said that it was astray, a script that would only have joined its transaction was refused, and the client stayed astray. But the mark is also set after
  `ON CONFLICT ROLLBACK`, where SQLite is in autocommit and commits later scripts. A connection's `executescript` hides every error, so each of those was dropped in silence.
- **Not built:** Keeping the mark across an empty script. That mends one input of many, and by a mark that can be wrong.
- **Tests:** `loss_python_script_after_a_failed_one_hides_the_lost_transaction`, `loss_python_script_that_commits_after_a_failed_one_keeps_half` and `loss_python_script_of_comments_hides_the_lost_transaction` are marked.
  `loss_python_scripts_are_dropped_after_a_conflict_has_ended_the_transaction` failed with the attempt, and holds without it.
