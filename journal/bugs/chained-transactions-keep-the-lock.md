# A client that chained its transactions never let go of the lock

- **Found by:** an independent tester, which was a model. 0.4.0 has it too.
- **How it showed:** One client sent `COMMIT; BEGIN; INSERT` every 50 ms. Another's insert was refused for 72 s, and a clean stop rolled back
  a transaction that was 50 ms old. Each error was true, and nothing was lost.
- **Cause:** A request runs in one piece, so nothing can come between one transaction's end and the next one's start.
- **Fix:** The gateway sends such a request in two halves (`hrana/src/chain.rs`), be it made of commands, a batch or a script. The second starts at the
  `BEGIN` after the last `COMMIT`, `END` or `ROLLBACK`, and waits for the lock or the next leader as any new transaction does. It ends no transaction, so T1 holds.
  If it fails as a whole, the stream is left in a lost transaction, so that no later write commits alone. Within a batch or a script that error is
  `OUTCOME_UNKNOWN`, since clients give one error for the whole, and any other code would have them send the committed part again.
- **Passed over:** Splitting at the home. A call that is parked for the next leader is sent again whole, and its `COMMIT` would then be a repeat.
- **Cost:** Such a request takes two trips to the home, and its `BEGIN` can now wait or be refused.
- **Still open:** A script of over 64 KiB isn't split, as that would be read on a serving thread. Nor is a request that has other statements between its `COMMIT` and its `BEGIN`, since
  those may commit. `stop_chained_long_scripts_shut_out_other_writers` is marked. Statements that follow a read-only transaction with no `BEGIN` still get `CONFLICT`, as they did in 0.4.0.
- **Tests:** `stop_chained_transactions_shut_out_other_writers`, `stop_chained_batches_and_scripts_shut_out_other_writers` and
  `promise_clean_stop_rolls_back_a_chained_transaction` failed before. `wrong_chained_begin_that_is_refused_hides_its_commit` guards the second half's failure.
