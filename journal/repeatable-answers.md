# One answer for a query at a snapshot

P5 says that a query at a snapshot always gives the same answer. The rows of a snapshot never change,
but nearly everything else does: compaction moves them between files, nodes have different numbers
of cores, a query may or may not be spread, and memory decides when a sort spills. DataFusion shows
each of these: in the last bits of a float sum, in which rows a `LIMIT` keeps, in the order of
`array_agg`, and in the order of any result without a total `ORDER BY`.

## Two ways to get there

**Fix the order of everything.** Scan each shard in key order, keep one partition for each shard,
and merge partial results in shard order. No function needs changing. But every exchange must then
keep order, a spill must not reorder, a hash join may not swap sides on statistics that compaction
changes, and parallelism is frozen at the shard count. It also has to be proved again for each
DataFusion release, operator by operator. This was not built.

**Make the operators blind to order.** Scans may then deliver rows in any way, and DataFusion and
`datafusion-distributed` may plan as they like. The proof is local to the logical plan. This is what
`crates/analytics/src/repeatable` does:

| Where order shows | What is done |
| --- | --- |
| The result, `LIMIT`, `DISTINCT ON` | Sorted by all remaining columns. Rows that still tie are equal |
| `sum` and `avg` of reals | Exact: a 128-bit fixed-point number with a unit of 2^-72, and a big integer for what doesn't fit. Rounded once |
| `sum` of integers | 128 bits, checked at the end. A running 64-bit check would fail or not by order: `MAX + MAX + MIN` |
| `stddev`, `corr`, `regr_*`, `DISTINCT` sums | Values are gathered, sorted, and fed to DataFusion's own accumulator. 16 bytes a row |
| `array_agg`, `string_agg`, `first_value`… | The value itself becomes the last sort key |
| `min`, `max`, `median` of reals | `+ 0.0` first, since -0.0 and 0.0 tie |
| Windows that count rows | All input columns become sort keys, after projections are pruned |
| `now()` | The snapshot's commit time |
| Anything volatile, t-digests, any aggregate not on the list | Refused |

Compensated (Kahan) summation was no option: it is more accurate, but still depends on order.

## What it costs

A large result with no `ORDER BY` is sorted before its first row leaves. For the commonest such
query, `SELECT … FROM table` with or without a limit, the lake's own key order is just as repeatable,
so that one shape skips the sort and streams. A filtered listing still sorts.

`last_value(x) OVER (ORDER BY k)` is refused. Its default frame ends at the last row that ties on
`k`, so a further sort key would change the frame, and without one the row is a matter of chance. A
sort added below the physical operator would do, but the optimizer may reverse a window or drop
that sort, depending on the plan around it.

## What it gave for free

A failed query can resume. When a worker dies or compaction takes a file, the engine runs the query
again and skips as many rows as the client already has. No operator needs to know.

A join that outgrows memory uses the same trick. DataFusion's hash join can't spill, and its sort-merge
join can, but sorts both sides. Choosing beforehand would need statistics of live rows after filters,
which we lack. So a query is tried with hash joins, then with sorted ones, and last in one partition
with batches of 1,024 rows. The last step was not planned: a scan's batch is a row group, and one of
13 MB did not fit a sort's share of 12. A cross join becomes a nested loop, which spills.

DataFusion's join for `NOT IN` exists only as a hash join. While replacing it we compared `IN (subquery)` with
SQLite, and found NULL taken for false under `OR`, `NOT` and `IS NULL`, with a constant on the left, and
in a correlated subquery: wrong rows, and no error. Wherever NULL and false differ, it is now a plain
match beside two tests of existence. That reads the subquery three times, and all three can spill.

The new test hung in 4 runs of 12, and not in the new code but in the first attempt. When a shuffle
spills, two writers can each open a file. The reader waits at the end of the first for a batch that
went to the second, while the writers wait for the reader. Any large query short of memory could have
hung for its hour. Closing each file after one batch ends that.

## The test

`p5_a_query_at_a_snapshot_always_gives_the_same_answer` runs 25 queries that are built to be order
dependent, over 200,000 rows with reals from 1e-30 to 1e30 and few distinct keys. It compares the
text of the answers on one core before compaction with those on seven cores, and spread over three
nodes, after a new version, a retype and compaction.
