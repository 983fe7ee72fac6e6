# Views and virtual columns across databases

`jobs` is promised the columns of the newest version, and lacked the virtual ones. Views were missing
too. Both are SQLite's SQL, and the lake has only their inputs.

| Option | Verdict |
| --- | --- |
| Translate the SQL for DataFusion, and add `_db` to each join and group | Fast, but affinity, integer division, `LIKE`, dates, JSON and a `LIMIT` for each database would each need proving. Most real views would be refused, or differ quietly. Not built |
| Have edges log virtual values | Costs bytes for ever, and a column that is added later has none. Not built |
| Support's read of each database | Exact, but it asks the store for each database by itself. Not built |
| **Stream the lake's rows through one scratch SQLite for each core** | Exact for any SQL. Chosen |

A virtual column is a batch inserted into a table with no keys, and read back. A view empties and loads
its tables for each database, with their keys and indexes, so that SQLite reads rows in the home's order
and `group_concat` agrees. Checks, `NOT NULL` and foreign keys are left out, since a database that hasn't
upgraded needn't meet them. Only columns that the SQL mentions are loaded. We go by its words, which can
only load too much. An empty database still gets its turn, as `SELECT count(*)` has a row there.

## Types

DataFusion needs a type before it plans, and SQLite's expressions have none: `a + b` is an integer until it
overflows. Calling every computed column mixed is exact, but then `sum(owed)` is refused, and neither
`as_integer` nor `as_real` sees all the values. Inferring types would be the translation again. So the
column is computed once to see what it holds, and the stored columns' rule gives its type. That is the same
on every node, and is cached by snapshot. It doubles a first query's work, and makes a query of one
database as dear as one of all. Only columns that the query may read are probed. In `history.` the
probe would need all of history, which may have expired, so there they are mixed.

SQLite doesn't tell a view column's collation. A `UNION` of the column with `'a'` and `'A'` does.

## Retyped columns

Inserting `'007'` into a column that is now `INTEGER` would convert it, where the home keeps it. The first
version counted classes after each load and refused on a change. Then the schema crate came to mark retyped
columns for its own hooks in SQLite, and the scratch tables use the same mark. The test compares with the
home there, and with stock SQLite elsewhere.

## Not done

The probe runs on one node, though the query then spreads. A filter isn't pushed into a view, other than
on `_db`. `ANALYZE` statistics aren't copied, so a view whose answer depends on SQLite's choice of plan can
order its rows otherwise than a home that has them. A database that breaks a unique key of a version that it
hasn't reached fails the query, by name.
