# The feed across releases

## The problem

Adding a column with a default changes what every older row shows, and writes nothing. A consumer of the feed either lacked
the value, or was refused and had to read the whole table again. Most weekly releases add such a column, so an independent check of the
promises failed with no fault at all. Who was refused was guessed from the query's words, and each guess had
[its own bugs](bugs/feed-across-a-reused-name.md). A bound on `_time` or `_lsn` was not checked at all.

## Updates that are made as they are read

| Option | Verdict |
| --- | --- |
| Refuse every `*` across such a release | Right, but each consumer reloads once a week |
| Have the upgrade log every row | An upgrade that only rewords a schema would cost the size of the table, in the log, the buffer and the lake |
| Give all rows their update at the snapshot of the release | It would belong to no record, and `_lsn` could not order it |
| **Derive the updates from the upgrade's record** | Nothing more is stored for a row or a database. Chosen |

Publishing notes which tables a version restates, and the lake's index of apps repeats that. Versions of 0.3.1 and earlier have no such note,
so old snapshots have the rows that they had. A scan of a restated table's history (`lake/src/read/restated.rs`) takes three steps:

1. It reads the log within its bounds, for upgrades and reseeds.
2. For those databases it reads the log again from the state before, to see which records passed a restating version.
3. It merges their rows before the first such record with their later changes. A row that a record found and left alone gets its update.

A read of the live rows at each record would have been simpler, but opens every run again for each database. The merge
reads at most 16 ranges of databases a slice. The updates don't depend on which columns a query reads, or on whether the column
has since been dropped, since the whole feed must equal its pieces.

The sweep now also upgrades idle databases for such a version, so that there is a record. It goes straight to the newest version, so
a database that is several releases behind gets one record, and each row one update.

Step 1 can't read a log that has expired. But a record restates nothing in a table that has never had a row. So if the table has no change
up to the horizon, the log is read from there (`stop_history_that_has_lost_nothing_is_refused_after_an_old_default`). That is asked only
of a scan that would otherwise be refused. A refusal advises the horizon, since the last expired change of one table in one shard may be
too early for the log or for another shard (`stop_history_refuses_the_bound_that_it_advised`).

## Bounds are judged on the plan

`analytics/src/sql/bounds.rs` follows `_snapshot`, `_time` and `_lsn` up the optimized plan. A condition that one of them reaches counts
as a lower bound from before every release, unless it is known to be harmless. The finding is kept for each table and not for each scan,
since a correlated subquery is planned with a second scan that reads few columns.

An upper bound is harmless only where the rows that fail it are dropped: under `NOT EXISTS` it is a lower bound. The difference of two
positions, and a value that is only sorted by one, are no positions.

## Leaving out earlier changes

`NOT IN`, a count of zero and an outer join with `IS NULL` have three different plans, and each has many spellings. Matching those would miss the next one.
So a column that comes from changes under an upper bound carries the value that it has if none is found: false for a mark, NULL under an outer join, 0 for a
count. DataFusion's simplifier works out each expression over it. A condition that then comes out true keeps the rows that match no earlier change, and the
upper bound counts as a lower one. `IN`, `count(*) > 0` and a count that is only selected come out otherwise, and are answered.

Such a bound is judged at its constant, as `_time > T` is. To count it as from before every release would have refused "first seen this month" for good.
If the kept side is bounded no later, the query asks how things stood by then, and nothing is noted.

## What it costs

- Each such release makes one record for each database, idle or not, and a consumer gets every row of the table again.
  Two releases in a row swept 2,000 idle databases within 2.3 s, for 1.7 CPU-seconds on all edges together. Each got one record.
- A scan of a restated table's history also reads the log of its databases, from its bound or the first such release on. With those databases, in a
  test build on a busy machine, a poll that found nothing among 20,000 writes to another table took 20 ms of CPU, against 10 ms for a table that was never restated.
  With no writes it took 12 ms against 11. Making 200,000 updates took 140 ms, where reading as many stored changes took 20 ms.
- A query of history that filters by `_lsn`, or by a function of `_time`, is refused once its table or a column that it reads has been
  replaced, until it has a constant bound from after that.
- Across a default of 0.3.1 or earlier, `SELECT *` with a bound on `_snapshot` is now refused, at old snapshots too. With a bound on `_time` or `_lsn`
  it is refused only if it reads `_seq`. Refusing all of those would have stopped ordinary questions about the last month, in nearly every app.
- A database whose upgrade fails has no updates until it succeeds, although the live table shows the default in its rows.
