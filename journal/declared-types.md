# Declared types for analysts

## The problem

A column's type across databases followed the values that its tenants had written. Three things showed that this was wrong:

- Grafana's time filter found 0 of 2 rows, and 36,673 of 43,009 in a larger trial. A `DATETIME` was text, and
  `'2027-01-05 14:03:00'` sorts before `'2027-01-05T12:00:00Z'`.
- One `''` in a `DECIMAL`, mended at once, got `sum(amount)` refused for the whole fleet for good.
- The first `20.00`, which SQLite stores as an integer, split Iceberg's `amount` into `amount_integer` and `amount_real`.

The same cause made DuckDB's cached types go stale, and much of `postgres/duckdb` exists for that.

## Which columns

The first plan was to type only `DATE`, `DATETIME`, `TIMESTAMP`, `BOOLEAN` and `DECIMAL`. But one `''` in an `INTEGER` stops a fleet's sums just as
well, so integers, reals, text and blobs follow their declarations too. The price is that 1.5 in an `INTEGER` column is now refused where it used to
widen the column. 25 of the 270 cases on analysts and connectors failed at first. 22 of them relied on a value changing a type, and now use a column with no declared type, or a cluster that is not
finalized. A column of integers that has held only integers is read exactly as before, with no check.

`DATETIME` is a `timestamp` in UTC, and not a `timestamptz`. With `timestamptz`, `c AT TIME ZONE 'UTC' AT TIME ZONE 'Europe/Berlin'` would have changed its
meaning in silence. PostgreSQL ignores an offset in a literal beside a `timestamp`. Here a stored `15:03+01:00` is read as 14:03, so the same text in a
`WHERE` would not have found its own row. So that offset counts, as the dialect's page says.

A real fits `DECIMAL(p,s)` if it is within a hundred-millionth of the last place. The obvious rule, 15 significant digits as in a cast, accepts `0.1 + 0.2` and refuses
`100.10 - 100`, which SQLite stores as 0.09999999999999432. Apps do that with every `balance = balance - ?`.

## Refusing only what a query uses

| Option | Verdict |
| --- | --- |
| Fail in the scan | The refusal would depend on which row groups are skipped, and so on compaction |
| A struct of the value and its error as the column's type | Every operator and function would have to know it |
| NULL in the column, and the refusal's words in a hidden twin | Chosen. The twin travels beside its column, and is checked where the value is used |

What went wrong on the way:

- Checking in each projection refused `SELECT amount * 2 … ORDER BY id LIMIT 2` for a row that the limit drops. So plain formulas pass twins on, and the result's
  twins are checked as its rows are sent.
- Checking an aggregate's arguments refused `SELECT (SELECT max(amount) FROM bills WHERE client = c.code) FROM clients c WHERE code = 'b'`, because that subquery
  becomes a `GROUP BY` over all clients. So a total has a twin too, the least of its rows' refusals.
- A check in a `WHERE` would be pushed beneath the joins. So such a condition is split: the first half lets misfits through and is pushed down, and the second
  stays above the joins and checks those that are left.

A join's keys are checked for every row of their table that passes that table's own conditions, since a hash join can't take "perhaps equal". That alone still
depended on the files: a join whose first side is empty never reads its second, and the sizes of the files decide which is first. So a join that checks for misfits now reads both to their ends.

SQLite reports `BLOB` as the type of a view's column that repeats an untyped one, and so every such view was refused at first. A view's column now takes the declaration of the column that it
repeats, which is found by giving each column of a scratch copy its own ids for a type.

A seeded test puts a misfit into random queries. Each must be refused, or give SQLite's answer both with NULL and with another value in its place.

## Units

| Option | Verdict |
| --- | --- |
| Guess from the number's size | A date in 1973 in milliseconds is one in 5138 in seconds. It is a guess |
| A word in the declared type, as in `DATETIME MILLISECONDS` | Prisma's next rebuild of the table would drop it |
| An option of `schema publish` | It would not be in the app's folder of migrations, so a second cluster would lack it |
| `PRAGMA time_unit` in a migration | Chosen. Stock SQLite ignores it, and it is kept in the version's plan, so it follows the snapshot and is withdrawn with its release |

## Retyped columns

They must give each value as written, so their results still have the type of their values. Operations that need the declared type convert, so `sum(cost)` now works.

## Iceberg

The typed column is computed into the appendix that each file is already served with, so nothing more is stored. A first version put every stray into one text column,
`amount_as_written`. That lost the storage class, which the fault run checks, so there is now a column for each class. Such a column is shown only while it is needed,
since a `SELECT *` would otherwise have several empty columns for each real one.

## Where it begins

`head` records the snapshot that finalized cluster version 4. A new cluster's catalog is at version 4 a moment before its `head` is, so an app's version that was published
under 4 has declared types too.

## DuckDB

Two wrong answers remained where a type still changes, by a release or in a column with no declared type.

- From the third generation of a table's types, DuckDB reads it outside its transaction in a join. That scan is now refused. Each token has its own generations, so a new
  token starts afresh. Tokens from before the update keep the shared ones, since their DuckDBs may still hold those numbers.
- A prepared `postgres_query` goes by the types of its `PREPARE`, and its `COPY` looks like an unprepared one's. The trails that tried to tell them apart are gone. A column
  that the token has seen with two types is refused.

## Not measured

Dates and decimals are converted for each row that is read, and comparing them skips no row groups. The benchmarks have not been run again.
