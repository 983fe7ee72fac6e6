# Reading the code against what it relies on

An independent review of the finished code. Each suspicion was
tried as a client on a running cluster: at the home, in the past, across databases, and on a stock
SQLite. Nothing was timed.

## What was compared

| Ours | Against | How | Outcome |
| --- | --- | --- | --- |
| Capture, guard, VFS | SQLite's pre-update hook, authorizer, virtual table savepoints and VFS methods | Read. 54 scripts, each read at the home and in the past | Only added defaults differed |
| Shared connections | What a connection remembers | Two tenants with FTS4, FTS5 and R*Tree, 15 probes | No row crossed. One counter did |
| Schema versions | SQLite on the version's own schema | 12 scenarios | Most of the faults below |
| Raft | The paper's rules for votes, commits and single changes of members | Read only | Nothing found |
| The store and `head` | S3's conditional puts, paging and errors | Read only | Nothing found |
| Hrana | The HTTP half of its third specification | About 20 requests | Batons could be replayed |
| Iceberg | The required fields and ids of format 2, from memory | Read only | Nothing found |
| Postgres | How `psql` behaves against PostgreSQL | 15 connections | Three differences fixed |
| URLs, headers, codes, fields, flags | The intended interface | About 90 calls, and each command's help | All as intended |

## Fixed

| Fault | Kind | Fix |
| --- | --- | --- |
| An old client's `REPLACE` reset hidden columns if it met the old row on a second key. `id = NULL` with a unique email is enough | Loss | Every key that the statement gives is tried |
| The same, and no conversion, inside a database's own trigger | Loss | A lens rewrites own triggers and views as it loads them. Their stored text stays as typed |
| A baton sent twice within a transaction ran its statement twice, and both were committed | Wrong data | The transaction's id changes with each request |
| After a retype, `'12'` was stored as 12 and `WHERE c = '12'` found nothing, for ever | Wrong answer | See below |
| `STRICT` took any value in a retyped column | Wrong data | Each lens has triggers that check its writer's type |
| `ADD COLUMN c DEFAULT key`, or a nested cast, read as NULL in the past. In an app, the first failed every upgrade | Wrong answer | SQLite is asked what old rows show, on a scratch table |
| A retyped column stored -0.0 as 0 | Wrong type | `atan2` tells it apart |
| Across databases, `COLLATE` was ignored, and an integer past 2^53 was rounded to meet a real | Wrong answer | Both sides become keys. `min` and `max` under a collation are refused |
| Across databases, `count(DISTINCT)` told -0.0 from 0.0, and `2 ^ 3` was 1 | Wrong answer | The first is fixed, the second refused |
| A rollback kept `SET tidewater.at`, and any `client_encoding` was accepted | Wrong answer | As in PostgreSQL, and refused |
| `PRAGMA data_version` counted the requests of all who share a connection | Leak | Refused, except to FTS5 |
| With no app, a column named `__hidden__x` was left out of `*` | Wrong answer | Refused, as it already was in an app |
| A destroyed region stopped reads at a time, retention and releases for ever | Stall | `cluster write-off` |

### Comparing with a retyped column

- Declaring the type again makes a scan and an index disagree, and lets an update convert old values.
- A generated column over the stored one would read `'007'` as 7.
- **Converting the other operand** changes no stored value and still seeks the index. Equality tries
  the operand as given too, or a value from before the retype could be read but never found.

It needs to know which table a name means, which tokens can tell only for the nearest `FROM` or a
qualified name. My first version took only literals and parameters. The comparison with plain SQLite
failed on `c = '1' + 6`, which pointed at `c > strftime(…)`, so it now takes any short expression
that names no column.

### Writing off a group

Retiring the group in the lake is enough to let time move on. But its databases would stay live
there, and be counted twice beside their forks. So the lake first logs a delete for each, dated now.
It waits for every other group to vouch for the present before it does, since a move's target may
have adopted a database that the lake still places in the lost group.

That exposed an assumption: ingest took any record that had the next LSN, also after a delete. No
home sends one, but a written-off one that is switched on again would. Ingest now refuses it.

## What remains

- **An upgrade that changes over 256 MiB never succeeds.** Seen with a 300 MB table, on merely
  retiring the version that knew a dropped column. The database serves its last version and loses
  nothing, but newer clients are refused, and that version can't be retired for the whole app. Export
  and import got it across, under a new id. The cure is an upgrade in many records.
- A retyped column still has no affinity against another column, through a view or subquery, in
  `IN (SELECT …)`, or in a `CHECK`, index or generated column. An own trigger that a migration's
  statement fires is not rewritten.
- `REPLACE` doesn't find its old row by a partial or expression index, or by a key left to a default.
- A database that was sealed for a group that is then written off is deleted with it. Its source
  keeps the sealed copy, so that group can't be retired. This path has no test.
- A database's own table gets a new id when it is rebuilt. Every moment reads rightly, but a row's
  history starts again there.
- `automerge` on an FTS3 table is refused as `UNAVAILABLE`, since it makes a table without DDL.
- An old version can't read an FTS5 table whose external content has a renamed column.
- Over the Postgres protocol, infinity is `inf` in text, a NUL cuts text short in libpq, a failed
  transaction goes on taking statements, and `ROLLBACK TO` doesn't undo `SET`.
