# Upgrades that cost the same at any width

## The problem

With 100 tables, a release of one index, one table or a small backfill cost each database 17 to 20 ms, and an index 79 KB of log.
Every database described both schemas again, had SQLite parse the whole schema several times, and rewrote all of `sqlite_schema`.
Only changes of text had a cheap path, and an own table lost that. A database with an own table also shared no connection, so
among 3,000 of them nearly every read parsed 100 tables.

## The decision

A connection need not know the whole schema. A *part* is some rows of `sqlite_schema`, and a connection that has loaded one
serves every database that has those rows. It is opened while the draft shows an empty `sqlite_schema`, and always reads a cookie of zero.

- A *route* is worked out once for two versions, and a *shortcut* once for each fingerprint: the b-trees to make, the rows to put,
  and the fingerprint that results.
- A new index is an empty b-tree, a row, and `REINDEX` on a connection that knows its table alone.
- A backfill runs on the part that it can reach through names, triggers and foreign keys.
- Rows of `sqlite_schema` keep their order, which decides that of triggers and indexes. Their rowids have gaps, so a new row
  moves no other. A database from before has its rows renumbered once.
- A shortcut never judges. After any error the long way runs, and gives the cause. The engine's tests compare the two at every
  upgrade that a request causes, so the generated migrations do too.
- A request that names no own table gets a connection that has loaded all but those. This is for apps of over 16 tables, whose
  schemas the serving thread now never parses. Workers open one connection for a key at a time, and take any that comes back meanwhile.
- An edge's pool gets a quarter as much memory as its page cache.
- The sweep decodes plans on a worker. In each 100 ms a group's sweep may use 25 ms, waits for a thread included, or 1 MB of log.

## What it gained

One run of the engine's example `wide`, on a busy machine. Each cell has the CPU and the delta for one database.

| Release | The long way | The shortcut | Beside an own table |
| --- | --- | --- | --- |
| A column | 6.1 ms, 47 KB | 0.11 ms, 1.1 KB | 2.0 ms, 1.1 KB |
| An index | 5.9 ms, 12 KB | 0.45 ms, 1.5 KB | 2.6 ms, 1.2 KB |
| A table | 5.2 ms, 28 KB | 0.45 ms, 20 KB | 2.3 ms, 38 KB |
| A backfill | 6.6 ms, 0.2 KB | 0.19 ms, 0.2 KB | 1.8 ms, 0.2 KB |

[Later work](releases-under-load.md) cut these further. On a cluster, a read among 3,000
databases with an own table went from five times a plain one's CPU to 1.13 times. The pool's size, the turns at opening and the sweep's
budget were not measured by themselves.

## What was rejected, and what went wrong

- Real DDL on a pooled connection changes its loaded schema, and scans all of `sqlite_schema`.
- A larger pool alone would need over a gigabyte for 3,000 wide schemas.
- Choosing the rows that keep their rowids greedily moved every index at a new database's first upgrade: 24 KB with 268 tables.
  A longest increasing subsequence moves the few triggers instead.
- Gaps in a replay changed what `last_insert_rowid()` gave a migration of 0.2.0, so a replay still numbers densely.

## Drops, retirements and long paths

At a release every 18 s, one retired column sent every later upgrade of an idle database the long way, at 17 to 19 ms where a shortcut took about 0.5. The sweep fell eight
backfills behind, which also meant the long way, and never caught up. Those figures are from a scale test of 0.4.1.

- A dropped index or table frees its b-trees directly, and the survey predicts which root page auto-vacuum moves into each gap.
- A retired column is taken out of its rows in place, through a second table over the same b-tree. Indexes and root pages stay.
- A route keeps a description of the whole schema for each backfill, which is why it once allowed only eight. A path with over three is now cut at each release that changes rows.
  Every database shares those pieces and their surveys, wherever it began, and the rows that they wrote are carried from piece to piece into one record. Surveys are small, and outlast their routes.
- Pieces that skip the releases between two backfills were rejected. Each pair of ends would lay out its pages otherwise, and databases would stop sharing connections.

`status` warns once databases have lacked over three releases that change rows for five minutes. [Dormant ones may be spared](dormant-databases.md).

## What the loop does

It runs an upgrade only if that has one piece and a survey, and gives it half of a call's budget, since the request follows in the same turn. It never builds a lens,
and one step of the sweep looks at 1,024 databases at most.

## What still goes the long way

Retiring a column of a table that is `WITHOUT ROWID` or has a generated or retyped column,
rebuilds, retypes, new constraints, DDL between two writes, and writes that reach a virtual table or an
own trigger. A database with own tables reads its `sqlite_schema` at each upgrade, as its
fingerprint covers all of that.

## A bug that the generated migrations missed

A release that dropped a table and made another of that name took a shortcut. The new table's row was added while the old one still had the
name, so it was taken for one of the old table's indexes, and the schema was malformed. Seven cases about the feed found it. A release that gives
an old object's name to a new b-tree now takes the general path.
