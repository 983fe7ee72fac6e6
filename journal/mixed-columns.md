# Columns that hold several types, in a typed engine

The lake keeps a column for each pair of column and storage class. DataFusion wants one type for each
column, and analysts want `sum(price)` to work although SQLite stored some prices as integers.

## The type of a mixed value

| Option | Verdict |
| --- | --- |
| Cast everything to text | `'7'` and `7` become one value, which breaks P6 |
| An Arrow union | Sorting, grouping and joining would each have needed checking, and union order is by type, so 10 sorts before 2.5 |
| A struct with a field for each class | No copying from the files, but the same wrong order, also in `min` and `max` |
| Plain bytes in SQLite's order | Right order, but DataFusion casts bytes to text by itself, so `upper(c)` would give rubbish and no error |
| **Those bytes inside a struct** | Right order in every operator, and no function takes it by accident |

Only the last was built. Refusal is its default: a misuse fails in DataFusion's own type checks, and
we only reword the error. Comparisons are the one thing added, by wrapping both sides in a function
that gives the sort key, so a join on a mixed column is still a hash join.

The first version reworded errors of planning only. A test showed that `c::int` fails later, when
the physical plan is made, so the rewording moved to where every error passes.

The last byte of a number says how it was written, so its bytes tell `1` from `1.0`. Only `=`, `IN (…)`
and `BETWEEN` compared without that byte, and a review found that `GROUP BY`, `DISTINCT`, `USING`, `IN`
a subquery, `EXCEPT`, `CASE` and ranks did not. Collations already had each such place replace its
operand with a key, so mixed values now go the same way. That also showed that a window ordered by a
key failed, as a `RANGE` frame takes no bytes: it gets their hexadecimal.

## Text that isn't UTF-8

A typed column holds such text with replacement characters, and the docs called that a matter of
display. It was not: `caf\xe9` and `caf\xe8` were one group, and equal. Refusing the query would let one
tenant's row stop everyone's counts, and escaping would change valid text too. So the lake notes such a
value as it does an integer that a double would round, the column becomes mixed from that moment, and
its bytes come from the residual. Values that were ingested before this was noted are still compared as
they are shown.

## Integers beside reals

These read as doubles, yet `typeof(c)` must still say `integer`. A double has no room for that, so
the column has a hidden twin with the values as written. DataFusion has no hidden columns, and
`SELECT *` would show one. So the query is planned without twins, and they are threaded up the plan
afterwards, only if the query names `typeof`, `as_integer` or `as_real`. Rewriting `typeof(c)` at the
scan alone would have been a tenth of the code, and wrong as soon as `c` came through a subquery.
`DISTINCT ON` was the node that the first version forgot; the test has one query for each kind.

Where 1 and 1.0 fall into one group, the group's `typeof` is `integer`. A computed value, or one that
has been through a recursive query, is a real.

## Names

SQLite ignores case even in quotes, and Chinook is all CamelCase. Matching names inside DataFusion's
resolver would mean patching it. Instead every word is folded to lower case before parsing, tables
are registered in lower case, and the result's columns get their spelling back from the query's
aliases and the schema. `pg_catalog` shows the declared spelling, which tools then quote, and which
is folded again.

Types are decided by what a column had held *at the moment asked for*, so a string that arrives
later changes no old answer.

## Retyped columns

The lake compared a retyped column as written. After a retype from `TEXT` to `INTEGER`, `cost > 100` gave 313
rows across databases and 214 at the homes, and the docs only warned of it. The design fixes what is *returned*
(P6), and says nothing against comparing by the declared type, so the homes' answer is the right one.

| Option | Verdict |
| --- | --- |
| Convert in the scan | `'007'` would read as 7, which breaks P6 |
| Convert in every column whose type would change a value that it holds | Needs no record of retypes, but a `DATETIME` column of text is one of those, and would lose its plain comparisons |
| Carry the type in Arrow's field metadata | DataFusion decides where that passes, and not as SQLite does |
| **Follow each column's definition up the plan, and convert inside the keys** | Collations already went this way |

The type is the newest version's at the query's moment, so an old snapshot keeps its answer. A column that
holds nothing to convert is compared as before. No value's statistics prune a file, so pruning needed no
change, and workers get the conversion by name. SQLite itself reads and prints the reals.

The other side of a comparison needs SQLite's rules of affinity too, or `cost = '7'` would miss. Those then
apply to every column, since a `TEXT` column should not compare one way if it was retyped and another if not.

`min` and `max` become `first_value` in the order of the key, and so give the value as written. A home gives it
converted: both pick the same row, and one shows `'900'` where the other shows 900.

Integers and reals that are retyped to text differ as `'7'` and `'7.0'`. We first took that from the hidden
twin. The test against SQLite found the twin lost in a recursive query, and then in a `CASE`, so such a column
now reads as mixed from the retype on, as it would from its first text.
