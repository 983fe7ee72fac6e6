# After a `COMMIT` broke a deferred foreign key, Python's next writes each committed

Found by the tester of clients.

**How it showed.** The statements that followed the failed `commit()` were applied one by one, and `rollback()` undid
none.

**Cause.** The client sends `COMMIT`, `get_autocommit` and `close` together. The transaction was still open at the
question, and was rolled back by the close, so the client sent no `BEGIN` again.

**Fix.** Between a batch and the close of its stream, `get_autocommit` says true.

**Data.** Nothing stored changes.

**Cost.** None.

**Tests.** `test_the_transaction_after_a_commit_that_broke_a_deferred_key_is_whole`.
