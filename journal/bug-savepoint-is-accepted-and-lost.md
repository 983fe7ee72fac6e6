# A savepoint from Python was accepted and lost

- **Found by:** the tester of clients
- **Case:** `loss_python_savepoint_is_accepted_and_lost`
- **How it showed:** After `SAVEPOINT`, a `DROP TABLE` committed, and `ROLLBACK TO` failed.
- **Cause:** The client closes its stream with any statement but `BEGIN` outside a transaction, which rolls the savepoint
  back. `execute("BEGIN")` in `@libsql/client` goes the same way.
- **Fix:** Either statement is refused if it is its stream's only one (`hrana/src/in_vain.rs`). Over a WebSocket that
  takes the close to arrive before the home has answered. Waiting for it would slow every transaction.
- **Data that it reached:** What was committed stays, and the past has what was there before.
- **Cost:** Programs that sent such a statement to no effect now get an error.
- **Test:** The case, and `tests/clients` with both real clients.
