# An import takes a batch twice, or goes on without some

**Found by** a tester of 0.5.0, a model.

**How it showed.** A lake node that had been frozen for longer than `edge.idempotency_key_seconds` woke and sent a batch again, into the
live database, and deleted rows came back. And when all disks were put back half way through an import, the command's next batch was taken,
so the import succeeded with a hole.

**Cause.** A batch's number was only its idempotency key. Keys expire, and say nothing of order. Only the lake node asked whether the import
was still running, and only before its first try.

**Fix.** The home decides. It refuses a batch once the database is complete. From cluster version 5 it counts the batches in the side file,
answers an earlier one as a repeat, and refuses any but the next. Before version 5 it asks for the key of the batch before. To complete a copy,
the lake node sends an empty batch after the last, which passes only if none is missing. Forks that go as SQL take the same path.
Recoveries send pages and no batches.

**Dropped.** A deadline check before each try leaves the freeze between check and send. Comparing LSNs fails, because moves add records.
Keys alone can't stop a second batch 1, which has no batch before it.

**Cost.** An imported database or a small fork has a side file, of two pages, and one more record. The command of 0.5.0 doesn't say how many
batches it sent, so with it the loss of only the last ones goes unnoticed.

**Tests.** `batches.rs` in the edge's scenarios, and `an_import_that_lacks_a_batch_fails_and_leaves_nothing`. The cases are
`homes/loss_frozen_lake_node_replays_an_imports_batch_into_the_live_database` and `homes/wrong_import_succeeds_without_its_middle_rows_after_disks_are_put_back`.
