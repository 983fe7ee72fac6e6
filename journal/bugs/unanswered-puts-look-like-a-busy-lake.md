# Unanswered puts look like a busy lake (open)

**Found by** the tester of the core, with default settings, as `promise_unanswered_puts_stop_writes_beside_an_empty_buffer`. The store answered gets
and no puts. A writer of 1 MB a second was held for 16 to 20 s in 6 of 6 runs, and got `UNAVAILABLE` in 4 of 8, up to 45 s in, with under
70 MB in a buffer of 1 GiB. That breaks P9. When every request hung, the longest wait was 3 s. Nothing was lost.

**Cause.** A put counts against the store only once it has timed out, which takes over 40 s for a file of 256 KiB or more. Until then the
lake node gives up shipments with `NOT_YET`, which tells an edge that the lake is [only busy](bulk-load-outruns-the-lake.md), so the edge holds its writers.

**Not attempted.** The small change is to call the store absent once a put has outlasted a shipment's 14 s. But the library shows no progress of an
upload, so that is just what a slow store looks like. Edges would then stop slowing a bulk load where it matters most, which trades this bug for a breach of P8.

**What a fix would take.** Evidence that tells the two apart: a small put beside a large one that is late. If that goes unanswered too, the store is absent. Commits
are such puts, but only the committer makes them, and `Input::HeadPut` doesn't say whether one timed out or lost a race. So it needs a probe from each ingester,
a model of that in the simulation, and a trial on a link so full that small puts are late as well.

**Tests.** The case takes 100 s and rests on timing, so CI has its cause, in paused time: `p9_a_lake_whose_puts_go_unanswered_is_not_only_busy`, which is
expected to fail, and its control `p9_a_lake_whose_store_hangs_is_not_only_busy`.
