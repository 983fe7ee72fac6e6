# Reads behind a transaction, statements after a read-only one, and a handback failed

It was a known issue of 0.5.0. **Cases:** `homes/promise_reads_of_a_new_table_wait…`, `homes/promise_statement_after_a_read_only…`
and `replicas/stop_returning_edge_rolls_back_one…`. **Tests:** in `edge/tests/scenarios/turns.rs`.

**Reads after a release** waited for a transaction that had begun before it, and were refused after 10 s. The transaction's commit may yet fail the upgrade, so no answer is right beside it.
It is now rolled back once a read has waited for 7 s. That costs one long transaction, which can be run again, where all of the database's reads failed before.

**Statements after a read-only transaction** ran on its old snapshot, and got `CONFLICT`. If the request begins with the end, it now ends an empty transaction on the newest state instead.
Splitting the request in two was dropped, as its idempotency key and its mark of a commit must cover all of it. A request that reads in the transaction first still gets `CONFLICT` after the end.

**A handback** that had been put off looked for a quiet moment only now and then, and a finished transaction counted until the next upkeep. It now begins in the very step that ends the last one.

**Still open.** A client that commits and begins in one request leaves no gap, so a stop rolls one of its transactions back. The next leader would have to run the second half of that request.
