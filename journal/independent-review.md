# Reading the newest code against the promises

We read large upgrades, replayed transactions, packed files, past reads, repairs, write-offs, the hooks in
SQLite and computed columns, and then compared whatever looked doubtful with plain SQLite.

## Wrong answers

| What | Found by | Now |
| --- | --- | --- |
| With any retyped column, a sorted `UNION` made reals of integers, and lost hidden columns in triggers | The same queries with and without a retype in an *unrelated* table | [Fixed](retyped-columns.md) |
| `nullif` and a recursive `ORDER BY` ignored a retyped column's type | 60 more shapes of query | Fixed |
| In data from 0.1.0, `code = '7'` no longer found a retyped 7 | The fixture had such a column, and never compared it | Fixed. Its indexes serve again after the app's next version |
| Across databases, `SELECT *` of a `LEFT JOIN … USING` took the key from the table whose name sorts first, NULL or not | 425 joins and subqueries, of which one differed | Fixed |
| `RIGHT` and `FULL JOIN … USING` never merged the key | The same | Refused |
| A subquery that stands for a value repeated the outer rows, once for each of its own | Following that up | It gives its first row |
| `EXISTS` and `IN` lost the row that a correlated aggregate has over nothing | The same | Refused |
| A correlated condition was lifted past a window, an `OFFSET` or an outer join, and `NATURAL LEFT JOIN` with nothing in common became inner | 56 more, aimed at decorrelation | Refused |
| `INTERSECT ALL` and `EXCEPT ALL` miscounted repeats | The same | Refused |

We expected trouble in the protocols, and found none: 26,500 new seeds of the simulation passed, and so did
three large upgrades with cascades, a change of key and a move, read back at each moment. Every fault was in
SQL that we had taken to be SQLite's or DataFusion's business. There may be more in DataFusion.

One stall was found by reading, and has no test. A compaction job's time was estimated from its rows alone, so
a large upgrade of few, wide rows could be passed by the fence for ever. Bytes now count too.

## Tests that had changed

The socket's fuzz test had come to accept any refusal that said "in use". It now keeps its own account of the
ids, and predicts each breach. The other changed assertions are as strict as they were.

## Design

`duplicates` lists signatures, routes and migration files, and no logic. Four files had gained a second job,
and were split: moves (rounds, seals, offers in flight), repairs (pages, spool) and lanes (choosing, carrying
out, finding what has ended).

## Left as it is

- Iceberg's "at least a second old" went by each node's clock, so for a moment one node could show an earlier
  snapshot than another had. It has since been changed to go by the newest commit's time.
- Across databases, `x IN (subquery)` in the select list is refused, with DataFusion's own message.
- `max` of a retyped `'7.0'` is 7.0, where a `NUMERIC` column would have 7.
