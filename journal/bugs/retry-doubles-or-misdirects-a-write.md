# A retried transaction was applied twice, or landed on another writer's row

**Found by** testers of 0.5.0, which were models.

**How it showed.** An edit was retried while the insert before it was still rejected. A restored file retried a transaction that its original had got applied.

**Cause.** `retry` looked at no other rejection, and counted a try that it had set aside without sending.

**Fix.** `retry` refuses a dependent transaction while an earlier rejected one made a key that it uses. A transaction keeps its first id through retries, which gives that order. A try that was never sent keeps its number.

**Tried and dropped.** Putting a retry back in its old place in the outbox would have let two copies of a file set different transactions aside.

**Cost.** The outbox has one more column, which `open` adds to older files.

**Tests.** `loss_retry_of_a_dependent_transaction_overwrites_another_writers_row`, `wrong_retried_transaction_is_applied_twice_after_a_backup_is_put_back`, and `files.test.js`.
