# A client that chains its transactions never lets go of the lock (open)

- **Found by:** an independent tester, which was a model. 0.4.0 has it too.
- **How it showed:** One client sent `COMMIT; BEGIN; INSERT` every 50 ms. Another's insert was refused for 72 s, and a clean stop rolled back
  a transaction that was 50 ms old. Each error was true, and nothing was lost.
- **Cause:** A request runs in one piece, so nothing can come between one transaction's end and the next one's start.
- **Tried and undone:** The gateway sent such a request in two halves, the second from the `BEGIN` after its last `COMMIT`, `END` or `ROLLBACK`. Its tester found two wrong answers.
  The reply's `Tidewater-Position` was the second half's, and so could name another writer's record. And if that half got no turn, steps that depended on `is_autocommit` were skipped with no error.
  It also missed `COMMIT; SELECT; BEGIN`, `RELEASE; SAVEPOINT` and scripts of over 64 KiB.
- **Why it wasn't narrowed:** Leaving requests with conditions whole mends only the skipped steps. A reply has one position, and once another writer has come between the halves, none is both the record
  of the commit and the state that the second half read.
- **Passed over:** Splitting at the home. A call that is parked for the next leader is sent again whole, and its `COMMIT` would then be a repeat.
- **Tests:** `stop_chained_transactions_shut_out_other_writers`, `stop_chained_batches_and_scripts_shut_out_other_writers`, `stop_chain_with_a_statement_in_between_still_shuts_out_writers` and
  `promise_clean_stop_rolls_back_a_chained_transaction` are marked. They rest on timing, so CI leaves them out. `wrong_chained_commit_is_given_another_writers_position` and
  `wrong_chained_batch_skips_its_second_half_with_no_error` failed with the attempt, and hold without it.
