# Comparing a column whose values were never converted

## The problem

A retyped column has no affinity, so that `'007'` survives beside `7`. Affinity also decides how
SQLite compares, and a statement rewriter gave that back only for constants. A review against plain
SQLite found the rest: joins, views, subqueries, `CHECK`, triggers and partial indexes compared by
storage class. `UNIQUE` let in `'7'` beside `7`, and `cost = 7` missed every old row. The same
rewriter looked up a `REPLACE`'s old row by plain keys, so a partial or expression index lost hidden
columns.

The right answer is taken to be SQLite's, for a table declared with the reader's types that holds
the same rows. Only what is returned stays as written.

## Options

Only the last was built. The others were ruled out on paper.

| Option | Why not, or why |
| --- | --- |
| More cases in the rewriter | It needs scopes, views and `USING`, which is a second name resolver. It can't reach `UNIQUE` or foreign keys |
| Declare the type, and skip affinity when storing | A scan finds `'007' = 7` and a seek doesn't. Materialised subqueries and automatic indexes would also convert what is returned |
| A generated column with the type, over the stored one | Reads give 7 for `'007'`. It can't be a primary key |
| A collation that converts | It spreads through `+` and `CAST`, loses to the left operand's, and stops the *other* table's index from serving a join |
| Keep indexes as written, and also scan the other class | Each lookup costs the number of old values, and `UNIQUE` stays wrong |
| The newest type for every client | An old client's `DELETE … WHERE code = '007'` would take `'7'` too |
| **Views in the resolver, and keys ordered by the newest type** | Below |

## The choice

`sqlite/c/hooks.patch` adds or changes about 60 lines of SQLite, which call 530 lines of our own.
Nothing happens unless a schema has our mark in a column's type, or an insert has it in its list.

- After names are resolved, each retyped column that is compared, sorted or grouped is wrapped in a
  cast that converts as an affinity does. The planner treats a cast as opaque, so whatever I have
  overlooked costs a scan and not a wrong row.
- An index stores values as written, but compares them by the newest type. So it still covers, and
  `UNIQUE`, upserts, foreign keys and `WITHOUT ROWID` follow with no more work.
- The planner unwraps a cast only if its type is the index's. A text reader over a numeric index gets
  an implied numeric equality to seek by, and tests its own term afterwards.
- A `REPLACE` seeks its old row with the keys that SQLite builds, just before the constraint checks.

The prices: an upgrade of SQLite must carry the patch, and the build fails if it doesn't fit. A
retype builds the column's indexes again, and fails on a database where two values become one key, as
an ORM's copy would. An older client scans for ranges, and for everything if the column became text.

Speed didn't change. In three runs of the `versions` example, a `REPLACE` that keeps a hidden column took
4.5 to 4.6 µs, and one that keeps none 4.2 to 4.4 µs.

## How it is tested

`schema/tests/versions/differential.rs` draws types, keys and indexes, and has two versions write 21
awkward values. Each write must end as on the newest version's plain table, and 27 kinds of query must
match the reader's. 3,000 seeds passed with SQLite's own assertions on, before the three queries on
compounds were added, and 600 since without them.

- Seed 762 **corrupted an index**. Updating a `WITHOUT ROWID` key, SQLite asks whether the row in the
  way is its own by comparing values, outside the index. I had seen that `'7'` and 7 would look
  different there, and missed that 7 and 7.0 look the same and are two keys as text.
- A compound can only be sorted by its result columns, so it becomes a subquery first. SQLite has that
  transformation, but skips it for `UNION ALL` in two places, and it renames repeated columns.
- That subquery was not neutral, and the test missed it because it sorted no plain columns. Once an app had
  any retyped column, `SELECT real UNION SELECT integer ORDER BY 1` made reals of the integers, and rounded
  those past 2^53. Its `*` also left out hidden columns, which broke triggers for older clients. Its columns
  now pass through as they are. A recursive compound can't become a subquery, so its queue's keys convert.

## What is left

Assignments are still converted by rewriting. An older text client doesn't find an infinite real by
`= 'Inf'` through a numeric index. An export declares no type for the column, since stock SQLite has
no other way to hold both values.
