# Readers made writers wait, and waited for them

**Found by** the review of 0.3.0.

| Case | Cause | Fix |
| --- | --- | --- |
| `promise_read_only_transaction_blocks_writers` | A slow request that left any transaction open ran again under the write lock. So did each later request with several statements | A read-only one keeps the snapshot that it ran on. A later request takes the lock only if its text may write after the transaction's end |
| `promise_read_only_token_blocks_writers` | The bound of 64 snapshots also refused writers' transactions | It counts only for readers |
| `promise_reads_wait_for_open_transaction` | A fifth slow read waited in the lock's queue | Reads have a queue of their own |
| `stop_one_tenants_transactions_depose_leaders` | Slow queries in read-only transactions had no bound, and the node's own priority | Four run at once for each database, at a client's priority. One that waits its turn doesn't count as idle |

**Cost.** A fifth slow query in one database's read-only transactions now waits, and loses its transaction after 10 s.

**Tests.** The cases rest on timing. In the edge's scenarios: `readers_of_any_kind_and_number_go_on_beside_an_open_writer`,
`a_writer_begins_beside_as_many_readers_as_may_be_open` and `a_readers_slow_request_holds_no_lock`.
