# A sort under a large LIMIT didn't spill

Found by the tester of clients. Case: `promise_sort_with_a_large_limit_does_not_spill`.

**How it showed.** A late page of a sorted result failed with `TOO_LARGE`, though the whole result could be read.

**Cause.** DataFusion holds all the rows that the limit and its offset span.

**Fix.** When the query runs again for want of memory, it sorts all rows, which spills, and then limits them.

**Data and cost.** Nothing stored was wrong. Only queries that failed are affected.

**Tests.** The case.
