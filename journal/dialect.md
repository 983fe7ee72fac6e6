# Closing the dialect

## The problem

0.2.0 exposed all of DataFusion's SQL, and had checked the part that SQLite shares: joins, subqueries and
groups. Nineteen everyday queries from outside that part were silently wrong or refused. `now() - ts <
interval '7 days'` kept every row, `to_char(ts, 'YYYY-MM')` made one group, and `OVER (w ORDER BY id)` lost its
partition. Each was one example of a kind, so mending them singly would not end.

## The newest DataFusion

We ran the nineteen on DataFusion 56.1 alone, with the same rows in memory.

| Result | Cases |
| --- | --- |
| Right: 8 | Both of time zones, all three of named windows, both of `IS DISTINCT FROM`, `DISTINCT ON` |
| Still wrong: 7 | All four of intervals, `to_char`, both of unsigned ranks |
| Still refused: 3 | An integer as a condition, repeated names, `+` on text |
| Not judged: 1 | The nested `OR`s overflowed the stack of the unoptimized trial program |

We stayed on 55.3. The eight are the cheap ones, and the newest `datafusion-distributed` and
`datafusion-pg-catalog` are the versions that we already build on 55. `guards.rs` says when each of our guards can go.

## Where to close it

| Option | Verdict |
| --- | --- |
| A list of names, checked on the syntax tree | A name says too little. `-` is right for integers and wrong for timestamps, and the tree has no types |
| Mend the plan after DataFusion has made it | Its types are settled by then. A subquery's `UInt64` has already made the outer `/` a decimal |
| Our own planner from SQL to logical plans | It would repeat joins, scopes and grouping, which were right |
| **Our own binder inside DataFusion's planner** | DataFusion shows a planner the typed operands of a binary operator. So every operation is written as one, and we pick the overload |

Only the last was built; the others were ruled out by reading DataFusion's source. The table of overloads is
the allow-list, so nothing can be accepted by being forgotten. Most functions are a line of Rust over plain values. Integer
and double arithmetic, comparisons, `LIKE`, hashes and most aggregates are still DataFusion's. What the
functions cost beside DataFusion's own hasn't been measured.

Comparisons among integers, doubles, text and blobs get no casts from the binder. The pass that compares as a
home does must see the bare column. We got this wrong three times, and the test of retyped columns caught each: a cast inside
`coalesce`, in `IN ('x', 7.0)` and in `INTERSECT` hid the column from it.

## Numerics

| Option | Verdict |
| --- | --- |
| `1.5` is a double, as in 0.2.0 | `round(2.5)`, `avg(n)::int` and `0.1 + 0.2 = 0.3` all differ from PostgreSQL |
| A scale for each value, as PostgreSQL has | Equal values get unequal bytes, so every sort, group and join needs a key |
| **A scale for each column** | Fixed where the query fixes it, and else 36 digits. Only the zeros at the end of a text differ |

Division follows PostgreSQL's choice of scale, or `floor(x / 7.0 * 7)` would differ. A numeric with no fixed scale
leaves as a double, so `avg` has the type in replies that it had.

## Booleans

SQLite lets a `BOOLEAN` column hold 2. Reading the column as Arrow's booleans would make `sum(done)` wrong there, and
the lake doesn't know which integers a column has held. So it stays integers, with a mark on its field that the binder reads.

## JSON

`datafusion-functions-json` was the obvious library. But its operators are bound by its own planner, outside
our list. `serde_json`'s raw values keep the text as PostgreSQL's `json` does, and SQLite's own paths are left to SQLite.

## The test

The forms are written apart from the table of overloads, and the binder reports what each query used. A query
counts as cover only if the oracle agreed and gave something other than NULL. An error of the oracle's counts
against us only for one operation on plain values, since each engine picks which parts of a larger query to compute.

What it found after the first version was written:

| Fault | Whose |
| --- | --- |
| `k <> 0 AND a / k > 1` divides by zero, and so does the same as a `CASE`, which the simplifier turns back into `AND` | DataFusion's. Such a `CASE` now gives integers |
| `first_value` panics on a repeated sort key, which is what `DISTINCT ON (cost) id AS cost` met | DataFusion's |
| A recursive query casts later rows to the first row's type, so `1.0` times `1.5` was rounded to one place | Ours and DataFusion's |
| `stddev` over a moving frame was 1e-8 for equal values | DataFusion's |
| `regr_r2` of a level line is 1, `[[:upper:]]` ignoring case matches letters that have none, and a NULL separator splits into letters | PostgreSQL's rules, which we hadn't known |

Comparing with 0.2.0 by hand found more that both got wrong: `0x10` was a blob, `1_000` was 1 with an alias, and
the `ORDER BY` of a subquery in `FROM` was dropped. Nesting `nullif` twelve deep took over 20 s, as each level repeats its
argument, so growth is now bounded.

## Results

| Run | Result |
| --- | --- |
| 96 new seeds, 72 on PostgreSQL 15 and 24 on 18 | 115,547 right, 118 refused (0.1%), none wrong. They draw on about 570 forms, so simple ones repeat |
| TPC-H at scale 0.02, against DuckDB | 22 of 22 |
| TPC-DS at scale 0.01, against DuckDB | 98 of 99, where 0.2.0 had 97. Query 72 adds 5 to a date that is stored as text, and matches with a cast |

The 58,000 queries before that had one kind of wrong answer: the items of `ANY ('{1,2}')` were compared as text.

A quoted number beside a column of numbers, as in `coalesce(b, '7.5')` or `nullif(b, '7.5')`, is now read as PostgreSQL
reads it. The test of retyped columns still expects SQLite's text there, so seeds beyond those that CI runs can fail:
3 queries in 24 seeds, all of this shape.

## What is left

- `EXCLUDE` in a frame and `BETWEEN SYMMETRIC` aren't in the parser. `mode`, `make_interval` and the building of JSON aren't listed.
- Two window functions that are the same once constants are folded are refused.
- DataFusion couldn't plan 2 of those queries, whose windows were partitioned by long expressions.
- `coalesce` nested 20 deep takes seconds to plan. We believe that DataFusion's rewriting of it as `CASE` is the cause.

## A quoted number beside a column of numbers

The test of retyped columns failed for 5 of about 40 seeds, always on the likes of `coalesce(a, '7.5') < 100`. SQLite
takes `'7.5'` for text, and PostgreSQL for a number. The manual's exceptions don't cover it, so PostgreSQL is right, and the
test now asks SQLite the same in other words.

Giving the test more of those queries then found real faults. Since `7.5` became a numeric, `coalesce(a, 7.5)` hid its
column behind a cast: a retype was no longer followed, and the result was compared with text as a number.
Comparisons now see through that cast, as they do through one to a double.

## Queries of the catalogs

These ran in DataFusion's own SQL, and a statement went that way if any word of its message began with `pg_`. So
`SELECT 2.7::bigint, version()` gave 2, as did the second statement of `SELECT version(); SELECT 2.7::bigint`. The
app's tables were there as empty tables, kept from a query only by a search for their names. The library also put NULL
in place of each correlated subquery, so a count of each table's columns came back NULL.

| Option | Verdict |
| --- | --- |
| Run them in the dialect | The catalogs have `oid`, `"char"`, `int2` and vectors, and tools call some fifty functions of theirs. Each would need an overload and an oracle |
| Accept only the known queries of known tools | Each release of a driver would break, and so would a query typed by hand |
| **A second, much shorter list** | Tools need only names, flags and whole numbers, where DataFusion agrees with PostgreSQL. Chosen |

Each statement is now judged by its own tree. The app's tables in that session fail when they are scanned, so a
name that the search misses gives an error and not an empty table. Correlated subqueries go to our own planner.
The list is checked by the drivers' tests and by refusals, and not by generated queries.

## Guards that only our own plans need

Plain DataFusion answers rightly the queries of several guards, which go wrong only after our own rules and scans.
Three of these now have a planted bug that switches them off, and a test fails once that no longer changes the answer.

We expected the same to work for two more, and it didn't. With the projection pushed down twice, neither its old query
nor 758 like it went wrong, though the fault is plain in DataFusion's source. So its test builds the two operators
directly. With totals taken from statistics, none of 1,429 queries went wrong. That rule stays off since it has nothing
to work with here. Three settings guard against races, or against something that only a worker does. For those, a test
fails on a new major version of DataFusion, and says what to try.

## The last runs for 0.3.0

| Run | Result |
| --- | --- |
| 88 new seeds on the final code, 22 each from 8400, 8500, 8600 and 8700 | 115,746 right, 108 refused (0.09%), none wrong |
| 176 new seeds just before it | 210,832 right, 211 refused, one wrong |
| 4,800 queries against SQLite, with joins reordered | None wrong |
| TPC-H at scale 1, and at 0.2 on two lake nodes | 22 of 22 are DuckDB's |
| TPC-DS at scale 0.05, on one lake node and on two | 98 of 99. Query 72 is refused as before |

The wrong one was `CASE WHEN … THEN k ELSE price::numeric END <= '2.5'`. One branch is an integer column, so the whole was
compared by SQLite's rule, which puts any number before any text. A branch that only PostgreSQL has now decides for
PostgreSQL's rule. With `ELSE 1.5` it is still SQLite's, as the manual says, and the generator no longer draws that shape.
The TPC runs came before this change.
