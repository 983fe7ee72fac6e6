# Random queries against SQLite

## The problem

A [review](independent-review.md) aimed 56 queries at DataFusion and found 4 wrong answers. Each was refused
by its shape, which said nothing of the shapes that nobody had thought of.

## The test

`analytics/tests/sql/differential` draws queries that have one right answer in both dialects, over three tables
of up to 15 rows in three databases, with NULLs and repeats. Plain SQLite has the same rows. An error fails the
test too, unless it is one of two refusals. A seed is 200 queries.

The first 4,800 queries had 4 wrong answers and 1,568 errors. Nearly all the errors were subqueries, and over
1,000 of them were DataFusion's own messages about its plans.

## Subqueries

| Option | Verdict |
| --- | --- |
| Refuse more shapes | A third of the queries, among them `x IN (subquery)` in a select list, and any correlated total on a retyped or real column |
| Repair DataFusion's plans | It lifts a condition past whatever lies above it, so each operator is another case |
| **Make the joins ourselves** | Errors fell to 54 of 8,000, most of them one refusal |

A subquery whose conditions can be lifted becomes a semi, anti or mark join, and totals picked by equalities
become a `GROUP BY`. Those still run by database. Any other is joined with the distinct outer values that it
uses, as in Neumann and Kemper's "Unnesting Arbitrary Queries". That reads the outer rows twice, which is safe
only because answers repeat. So windows break their ties before they are copied.

## What else was wrong

With subqueries out of the way, 60,000 queries still had 54 wrong answers.

| Cause | Now |
| --- | --- |
| A condition with no column, such as the NULL of `NOT IN (1, NULL)`, was moved beneath totals | Filters stay above totals |
| `1 = a AND a = 1` was a contradiction | Constants go last first |
| Two `IN` lists on one value were merged as sets, forgetting NULL | Lists are hidden from the simplifier |
| A `CASE` in a list was taken for a constant | Such a list is spelled out |
| Row values compared NULL as a value | Spelled out |
| A sort was skipped, as a running `max` was "in order" or an outer join's column "constant" | An operator that forgets such beliefs |
| A join on `IS NOT DISTINCT FROM` lost its NULLs when joins were reordered | An equality of keys |
| Reordering joins dropped a key that took columns of two tables, as in `a.x = b.y + c.z` | Such a plan keeps its order |
| A filter's projection, pushed down twice, read another column of the same name | It is pushed down once |
| A `GROUP BY` key was believed to decide every column, after a join too, so groups merged and sorts lost keys | The belief is removed |
| `-0.0` sorted before `0.0`, and `nullif` told them apart | Zero is added |
| Totals were answered from another query's statistics | That rule is off |

We first blamed the pushing down of physical filters for the wrong column. It was innocent, but stays off, as our
scans take no filters. Each cause has a query in `mended.rs`.

## Other ways to run a query

Tables this small neither spill nor spread, so we forced each for a run. Both had wrong answers of their own,
which only a large query would have met.

| Run | Queries | Wrong | Cause | Now |
| --- | --- | --- | --- | --- |
| Merge joins | 20,000 | 21, and 134 errors | The filter read other columns once the sides were swapped, or a projection was pushed in | Its columns are put in order, and nothing is pushed in. A third of the seeds use these joins on `_db` |
| Spread | 4,800 | 6 | A window's `FILTER` isn't sent to workers | Such a query doesn't spread |

After the fixes there was no wrong answer in 30,000 new queries, 24,000 with merge joins, 6,000 spread, or
about 21,000 on retyped columns. Nor was there in 119,800 before the last three fixes, so a cause can be rare.

## What is left

- A nested loop that is short of memory can fail with DataFusion's own message: 1 of those 119,800.
- The belief in keys is hidden from the SQL planner by an extra constant key, which `GROUP BY ALL` can't be given.
- The grammar has no dates, division, grouping sets or `USING`, where the dialects differ.
