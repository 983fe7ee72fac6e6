# A bulk load or a release outgrows an edge's memory

Found by the testers and the review of 0.3.0. Cases: `promise_bulk_load_outgrows_edge_memory`,
`promise_release_outgrows_edge_memory`.

**Causes.** A leader shed writes only once 768 MiB of log waited for its own checkpoints, and never looked at its followers'. An
upgrade has no client, so it claimed nothing, and every request that needed one started it at once.

**Fix.** Commits of over 16 KiB wait once 448 MiB waits on any member, upgrades among them. With 512 MiB, and followers that
said so only once a second, the bulk load still reached 1,090 of 1,096 MiB. An item that is logged in chunks is held twice,
as the log's entries and whole, and below 1 MiB it was counted once. With [checkpoints that no longer rested](load-waits-for-a-resting-checkpoint.md) that
took the case to 1,241 MiB. Both copies now count, also for a move's parcels, and six runs reached 576 to 632 MiB. An upgrade takes a share of a pool before it runs, and
may change only that much (`edge/src/upgrade_memory.rs`). It tries 2 MiB first, then three times its database's size, then the
most that fits in memory. Claiming as it runs, as a request does, would let upgrades refuse each other half way for ever.

**Cost.** An upgrade that outgrows its share does that part of its work again. Large ones of one node run one or a few at a time. A member
with a slow disk slows its group's large writes. Loads of such items are checkpointed twice as often. No stored data is affected.

**Tests.** The cases take gigabytes. `edge/tests/scenarios/memory.rs` has each cause.
