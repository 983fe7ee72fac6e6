# A client that chains its transactions never lets go of the lock (open)

- **Found by:** an independent tester, which was a model.
- **How it showed:** One client sent `COMMIT; BEGIN; INSERT` every 50 ms. Another's insert was refused for 72 s, and a clean stop rolled back
  a transaction that was 50 ms old. Each error was true, and nothing was lost.
- **Cause:** A request runs in one piece, so nothing can come between one transaction's end and the next one's start.
- **Still open.** No fix was built. A gateway could send such a request's halves in turn, but only where each statement is a command of its
  own. In a batch or a script, the engine would have to set the rest aside and queue it. The same would mend
  `promise_statement_after_a_read_only…`.
- **Tests:** `stop_chained_transactions_shut_out_other_writers` and `promise_clean_stop_rolls_back_a_chained_transaction`, both marked.
