# Iceberg and the Postgres protocol, against their specifications

The first review of Iceberg was from memory. This one had the texts open:

| Text | Version | Parts read |
| --- | --- | --- |
| `apache/iceberg`, `format/spec.md` | 7f879b1 | Schema evolution, projection, reserved ids, manifests, sequence numbers, snapshots, manifest lists, scan planning, table metadata, position deletes, Avro and Parquet types |
| `apache/iceberg`, `open-api/rest-catalog-open-api.yaml` | 7f879b1 | Config, the reading calls on namespaces and tables, errors, paging, `LoadTableResult` |
| `postgres/postgres`, `doc/src/sgml/protocol.sgml` | e2c812f | Formats, simple and extended query, pipelining, asynchronous messages, cancelling, the startup message |

The handshakes for TLS and authentication were not read again. Every test with a real client had passed
before, so what follows is what such tests miss.

## Postgres

We had trusted pgwire's default handlers and arrow-pg's parameters. Reading their source beside the
text found most of these.

| Fault | What a user saw |
| --- | --- |
| A setting in the startup message, outside `options`, was ignored | `tidewater.at` given so read the newest snapshot |
| `RESET` went to the built-in value, not the startup one | A pool's `RESET ALL` dropped the moment |
| A failed transaction went on taking queries, and its `COMMIT` kept its `SET`s | After a mistyped moment, queries read another |
| `ROLLBACK TO` undid no `SET`, and left the status at failed | The same |
| All of a simple query's statements ran before any rows were sent | Those after a failing `SELECT` took effect |
| `default_transaction_isolation` was stored, and not heeded | A repeatable transaction read several snapshots |
| A `numeric` parameter became a double | An id above 2^53 found its neighbour |
| An untyped parameter in braces became an array, split at every comma | JSON text failed, and `ANY` missed items with commas |
| `FETCH 0` gave no rows, and `BINARY` cursors gave text | |
| Text with a NUL was sent in the text format | libpq's callers got it cut short |
| Infinity was `inf`, and -0 was `0` | |
| **Execute gathered all its rows in memory before sending one** | Any large result of a prepared statement, outside the memory limit. The test of streaming used a cursor |
| A negative row count went to `Vec::with_capacity` | |
| Portals outlived their transaction, and `DEALLOCATE` did nothing | Suspended queries kept their places among the 32 |
| A name could be prepared twice, and Bind took any count of values | |
| No ParameterStatus after `SET`; `client_encoding=LATIN1` was echoed though UTF-8 was sent | |

The fix was to keep pgwire for framing, TLS and cancelling, and write the message flow ourselves.
`tests/analysts/test_wire.py` has the exchanges, byte for byte. Its five tests that aren't about
Tidewater's own features were also run against PostgreSQL 18.6, and pass there unchanged.

Differences that remain, none of which changes rows: a statement is planned at Describe or Execute, so
an unknown column is reported there and not at Parse; most errors have the class `42000`; a startup
`TimeZone` is answered with UTC, since JDBC sends one unasked; and a cursor's query runs from `DECLARE`.

## Iceberg

Manifests, manifest lists, position deletes and table metadata have every required field, with the right
ids and types. Deletes with their data file's own sequence number do apply. No fault changed rows for
the two tested readers.

| Fault | Fix |
| --- | --- |
| Every schema had id 0, so a client that keeps schemas by id could miss a change | The id is a checksum of the fields, and so the same on every node |
| `last-column-id` fell when a column was dropped | It counts every column that has held a value |
| The door's refusals, 401 among them, had `error` as text, not an object | They have the protocol's shape under `/iceberg/v1/` |
| Listing under a missing parent gave 200 | 404 |
| A table in a missing namespace gave `NoSuchNamespaceException` | `NoSuchTableException` |
| Writes gave 400 | 406, `UnsupportedOperationException` |

One more showed as a single failure of an old test. DuckDB reads a table as of the time its statement
began. An idle lake goes on committing, each commit is fully shredded, and one that fell between that time and
the request left DuckDB with no snapshot at all. Backdating would have misled time travel, so the catalog
shows a snapshot that is at least a second old. A long DuckDB transaction that loads a table late can
still get that error, and must start again.

Left as it is: the text spells the format `parquet`, and we write `PARQUET`, as the reference
implementation's `V2Metadata` writes its enum. Two loads of one snapshot id can name different manifest
lists, which hold the same rows.

## SQLAlchemy, asyncpg and COPY

We logged what each of SQLAlchemy's inspections sends. The library for `pg_catalog` stays, with two kinds of help.
Functions that it lacks are answered from its own tables: it called every table visible, so `jobs` was listed twice.
Queries that DataFusion can't plan, and that ask about keys, indexes, sequences or collations, are rewritten to say
that there are none. Such rewrites know a query by its words, so the tests pin each driver and run it.

asyncpg was a surprise. It knows no array type but `text[]` and `oid[]`, and asks about `bigint[]` with a recursive
query. So describing a parameter rightly was not enough, and that query has a replacement too.

A cast to an array is done to the parameter's value as it is bound. Adding such casts to the dialect would have
opened them for every expression.

## ADBC, DuckDB, Npgsql and Metabase

The first two run in the tests. For the others we sent the queries that their sources build. None of the four got as far as a table's columns.

| Tool | What it needed |
| --- | --- |
| ADBC | `typreceive <> 0`. The library has a function's name in that column, where PostgreSQL has an OID that prints as a name. Also `$1::regclass` with quotes and a schema, and no rows for its query of constraints |
| DuckDB | `pg_indexes`. `relpages` of 0, or it splits its scan by `ctid`. `COLLATE "C"` in the comparisons that it pushes down. The name `count` for a column of the query that it wraps |
| Npgsql | `pg_proc` joined on `typreceive` |
| Metabase | `format`, and `conkey` as an array. It also takes `has_table_privilege` at its word, and the library granted everything |

DuckDB's first test gave a wrong answer. It pushes `cost < 90` down as `"cost" < '90'`, and doesn't check the rows again.
In a column declared with no type, SQLite's rule puts every number before any text, so all rows came back. Reading a quoted
number as a number everywhere would change 0.2.0's answers, and doing so for the whole protocol would give one query two
answers. So only the outer `WHERE` of DuckDB's own scans is unquoted. We know those by the quotes in `FORMAT "binary"`,
and the test will fail if a release writes it otherwise.
