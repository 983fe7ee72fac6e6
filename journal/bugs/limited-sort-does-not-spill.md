# A sort under a large LIMIT didn't spill

Found by the tester of clients. Case: `promise_sort_with_a_large_limit_does_not_spill`.

**How it showed.** A late page of a sorted result failed with `TOO_LARGE`, though the whole result could be read.

**Cause.** DataFusion holds all the rows that the limit and its offset span.

**Fix.** When the query runs again for want of memory, it sorts all rows, which spills, and then limits them.

**Data and cost.** Nothing stored was wrong. Only queries that failed are affected.

**Tests.** The case.

**It still failed in about one run of 13 on a busy machine.** The second run began as soon as one partition of the first had failed. The other
partitions had only been asked to stop, and still held the pool. Each query now counts what it holds, and runs again once that is nothing. If its most frugal run
is refused memory that it would have had alone, it waits its turn and up to 30 s for the other queries. A larger reserve for each sort would only have moved the race.
Of 36 such queries, twelve at a time in 64 MiB, 16 failed before and none after. One at a time, none of 36 failed either way, so that first cause rests on reading the code.
