# SQLAlchemy pools a connection whose `COMMIT` failed in transport

- **Found by:** an independent tester, which was a model.
- **Cause:** SQLAlchemy sends no `ROLLBACK` after a failed `commit()`, and the client keeps its baton. So the next session names the last one's transaction.
- **If the reply was lost,** the next session's insert was told that "this transaction has committed", though it never ran. The server can't
  tell that session from an app that goes on with its own, which must not run it again. So the code stays `OUTCOME_UNKNOWN`, and **only the message is
  mended**: it now also says that no statement since the `COMMIT` was run. The test is `wrong_sqlalchemys_next_session_is_told_that_it_has_committed`.
  The tester's script took any "has committed" for wrong, and the project's copy accepts it beside that sentence.
- **If a proxy refused the `COMMIT`,** the next session commits both sessions' writes. **That is still open,** and is KB12 with one fault. The server
  gets `BEGIN`, two inserts and `COMMIT`, as it does from one session that makes both inserts. That pair was reasoned and not recorded. The marked test is
  `wrong_sqlalchemy_commit_that_was_refused_is_committed_by_the_next_session`.
