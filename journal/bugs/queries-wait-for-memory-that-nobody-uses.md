# Queries waited for memory that nobody was using

Found by a tester of 0.5.0, a model.

**How it showed.** Beside two idle cursors, joins started one every 30 s and `SELECT 1` was refused. A lone spread query waited 30 s on idle nodes,
and was told that others held its memory. Eight groupings at once each started again on one node, and took many times as long as in turn.

**Causes.** A query kept its grant until its last row was read, each waiter's patience began only at the head of the line, and waiters held the node's 32 places.
A worker of `datafusion-distributed` keeps a finished task's plan in a cache, with its reservations, until some later call. And any failure of a spread run ended spreading.

**Fix.**

- After a second with no reader, a query gives up its grant. If another then lacks memory, the idle run is ended. It starts again when its client reads, and skips the rows that were sent.
- Patience counts from a query's arrival, or from the last grant if that is later. A query that waits for memory leaves its place.
- All tasks of a spread query on one node belong to one run, which ends with the coordinator's channels. Their plans are then dropped, and their reservations are written off (`spread/parts.rs`).
- A spread run that lacked memory beside others waits for its turn, and is spread again.

**Dropped.** Calling the library now and then, so that its cache tidies up: the cache frees by epochs, at no certain time. Counting patience from the arrival alone:
a long line that moves would then all start at once after 30 s.

**Cost.** A cursor that gave way computes its earlier rows again. Tasks have two more headers, which 0.5.0 ignores, and each of their batches passes one more channel.

**Tests.** `stop_two_idle_cursors`, `stop_lone_query_waits` and `stop_grouping_queries_at_once`, which are slow cases. CI has the tests of `admission.rs` and `runs/reserved.rs`,
and `a_query_whose_client_is_idle_gives_way_and_later_goes_on_where_it_was`.
