# A savepoint from Python was accepted and lost

- **Found by:** the tester of clients
- **Case:** `loss_python_savepoint_is_accepted_and_lost`
- **How it showed:** After `SAVEPOINT`, a `DROP TABLE` committed, and `ROLLBACK TO` failed.
- **Cause:** The client closes its stream with any statement but `BEGIN` outside a transaction, which rolls the savepoint
  back. `execute("BEGIN")` in `@libsql/client` goes the same way.
- **Fix:** Either statement is refused if it is its stream's only one (`hrana/src/in_vain.rs`). Over a WebSocket the
  close is the next message, so the reply waits for the answer to a ping, which comes after it.
- **Failed attempt:** At first the reply didn't wait, and the close lost the race in up to a quarter of tries. The tester of clients
  found that, as `loss_lone_begin_is_accepted_over_a_websocket`. The last test in `js/transactions.test.js` delays the close.
- **Data that it reached:** What was committed stays, and the past has what was there before.
- **Cost:** Programs that sent such a statement to no effect now get an error. Over a WebSocket, a lone `BEGIN` takes one
  more round trip, or a second if the client answers no ping.
- **Test:** The case, and `tests/clients` with both real clients.
