# Unanswered puts look like a busy lake

**Found by** the tester of the core, with default settings, as `promise_unanswered_puts_stop_writes_beside_an_empty_buffer`. The store answered gets
and no puts. A writer of 1 MB a second was held for 16 to 20 s in 6 of 6 runs, and got `UNAVAILABLE` in 4 of 8, up to 45 s in, with under
70 MB in a buffer of 1 GiB. That breaks P9. When every request hung, the longest wait was 3 s. Nothing was lost.

**Cause.** A put counts against the store only once it has timed out, which takes over 40 s for a file of 256 KiB or more. Until then the
lake node gives up shipments with `NOT_YET`, which tells an edge that the lake is [only busy](bulk-load-outruns-the-lake.md), so the edge holds its writers.

**Not taken.** Calling the store absent once a put has outlasted a shipment's 14 s. That is just what a slow store looks like, and edges would stop slowing a bulk load.

**Fix.** [A small put beside a round that is late](../store-client.md#a-slow-store). If that is overdue too, the store is absent.

**Tests.** The case takes 100 s and rests on timing, so CI has its cause, in paused time: `p9_a_lake_whose_puts_go_unanswered_is_not_only_busy`, and
`p8_a_lake_whose_large_puts_are_slow_is_only_busy` for the other side.
