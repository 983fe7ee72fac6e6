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

`sqlite/c/hooks.patch` adds or changes about 75 lines of SQLite, which call `sqlite/src/retyped/`.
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

`schema/tests/versions/differential.rs` draws types, keys and indexes, and has two versions write 28
awkward values. Each write must end as on the newest version's plain table, and 49 kinds of query must
match the reader's. 11,000 new seeds ran, 6,000 of them with SQLite's own assertions on. Two failed, where
SQLite may return either of two equal values, such as 7 and 7.0, and that query no longer shows which.

- Seed 762 **corrupted an index**. Updating a `WITHOUT ROWID` key, SQLite asks whether the row in the
  way is its own by comparing values, outside the index. I had seen that `'7'` and 7 would look
  different there, and missed that 7 and 7.0 look the same and are two keys as text.
- A compound can only be sorted by its result columns, so it becomes a subquery first. SQLite has that
  transformation, but skips it for `UNION ALL` in two places, and it renames repeated columns.
- That subquery was not neutral, and the test missed it because it sorted no plain columns. Once an app had
  any retyped column, `SELECT real UNION SELECT integer ORDER BY 1` made reals of the integers, and rounded
  those past 2^53. Its `*` also left out hidden columns, which broke triggers for older clients. Its columns
  now pass through as they are. A recursive compound can't become a subquery, so its queue's keys convert.

## Calculating, and removing duplicates

The first views covered comparisons alone, and the manual excused the rest as "as written". After `INTEGER`
became `REAL`, half of an old 7 was 3. `sum(DISTINCT)` counted `'7'` and 7, `UNION` kept both, `EXCEPT` returned
7 for `'007'`, and a view's `coalesce(cost, 0)` compared by storage class.

| Use | Choice | Why |
| --- | --- | --- |
| Arithmetic, `sum`, `min`, `max` | A view, which now tells `REAL` from `NUMERIC` | They make a new value, so SQLite's answer is the whole rule. It rounds no integer, since a row must be found by the value that it shows |
| Text and JSON functions | As written | `length` and `LIKE` should agree with what is returned, and a migration needs a way to rescue `'007'` |
| `DISTINCT` | Its keys convert, as an index's do | The first value comes back as written |
| Compounds | Merge by views, and carry the written values beside them | Converting keys would also convert the other arm's `'7'`, which SQLite keeps apart from 7 |
| A subquery's computed or mixed column | Views inside it, so it returns the reader's type | Converting afterwards can't tell an old 0 from the 0 of `coalesce`, which a text reader must keep |

Our own SQL had used `+c` to compare values as written. It now uses `likely(c)`, which no view passes.

A text reader's seek assumed that values which are equal as text are equal as numbers. `'Inf'` is no number,
so the seek now also takes both infinities and their spellings. That is five seeks for one, and such a term
no longer gives an order. Only older clients of `TEXT` pay it. At first it also cost them automatic indexes, and a
join of 5,000 rows took 1.3 s. Those now get a term of their own, and keys that spell their infinities.

## What is left

Assignments are still converted by rewriting. An export declares no type for the column, since stock SQLite
has no other way to hold both values.
