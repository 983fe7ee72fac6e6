# A bulk load of numbers, or large writes at several leaders, took an edge past its stated memory

**Found by** a tester of 0.5.0, a model. **Cases:** `overload/stop_direct_bulk_load…` and `stop_large_transactions_at_several…`, which fill memory.
**Tests:** that of `edge/src/log_memory.rs`, `a_large_write_waits_until_every_member_has_memory_for_it`, and `arguments_count_for_what_they_take_in_memory`.

**Causes.** A request was counted by its bytes on the wire, where a NULL takes one byte and in memory 32. And each leader admitted commits up to its own budget, which every member then had to hold together.

**Fix.** Arguments count for their size in memory, from the moment that the loop has decoded them. A leader asks each member for room before it logs a write of 1 MiB or more.
It asks in the order of their ids, so that two leaders can't each hold what the other needs, and it doesn't wait for a member that is silent for a second.
A fixed share for each leader was dropped: a member can follow any number of leaders, and one transaction may be larger than a share.

**Cost.** Two new messages, from cluster version 5. A large write takes up to two more round trips, may wait for a member's checkpoint, and is refused after 40 s.

**Still open.** A leader's own commits that are waiting for room hold their memory beside the log's. So if all leaders begin at once, an edge can briefly count 1.75 times its budget.
