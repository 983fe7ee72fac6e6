# Upgrading by comparing storages, not by replaying DDL

## The problem

A database that slept through 500 versions must wake in under 250 ms. One small migration took 116
to 253 µs in the early prototypes, and every `ALTER` parses the whole schema again, so replay has
little room once a schema is of real size. Replay also can't work as typed: `DROP COLUMN` must hide,
and a rebuild must keep columns that it doesn't list.

## The choice

Publishing runs the DDL on an empty stock SQLite and records where it ends up. An upgrade compares
the storage that a database has with the one that it needs. Most differences are a change of text.
It stops on the way only at *stages*, where a migration changes rows.

`cargo run -p tidewater-engine --example versions`, with 12 tables of 100 rows, and versions that in
turn add, index, backfill, retype, rename and drop a column, ten of them live:

| | |
| --- | --- |
| Waking after 500 versions, 83 of them backfills (median of 5) | 71 ms |
| Compiling a version: mean, and the 501st | 37 ms, 66 ms |
| An update at version 1, and at version 501 | 4.0 µs, 3.8 µs |

Wall time in a dev build on a busy shared machine. Compiling then grew with the number of backfills,
since it proved from version 1 that a new database can still be built. Replay was not built, so it has no figure.

Skipping has a price: a failure can't tell which version caused it. So a failed upgrade bisects.

## Rebuilds

A table inherits the ids of a dropped one if it was filled from it and takes one of its names,
perhaps by way of a backup table. What follows was the first design, and [migrations.md](migrations.md)
has why it went. A copy that only repeats every row is taken out, which makes most
of an ORM's rebuilds skippable and keeps them out of history. Any other copy runs for real into a
table of its own, and is then merged: rows are paired by rowid or key, hidden columns are carried
over, and only rows that differ become changes.

Prisma's real output showed a case that I had missed. Making a column required copies
`coalesce("cost", 0)`, and the new table's affinity would have turned an old `'007'` into `7`.

## Changes

The hook only says which keys were touched. Rows are read back at the end, so every change has the
final version's columns, and the lake never meets a table that lived for one migration.

## Copying less

The first version copied a table for any new constraint, default or type. A copy counts against the
size limit of a transaction, so a large database could not have upgraded. Now `NOT NULL` and `CHECK`
are verified by `PRAGMA quick_check`, and a default or a type is written out only if some row may
lack the column, or holds a whole real. Retiring a dropped column still copies its table.
[Large upgrades](large-upgrades.md) has how the limit itself went.

## How it is tested

A model of a few maps, which runs no SQL, follows random migrations and writes from every live
version. It is compared with each version's view and with the replayed changes. 1,500 seeds of 120
steps passed on the engine, and it catches each of three planted bugs.

On real processes the same model runs with moves and compaction, and is also compared with past
reads and with SQL across databases, at times and at snapshots. That found what the engine's seeds could
not: a table that one migration both extended and dropped kept a column that no version defined, so
its past could not be built. 5,000 seeds of mangled Prisma
migrations were each refused, failed their upgrade, or left a sound database. Saving a migration
with bare carriage returns showed a silent fault: a first line of comment swallowed the file.

## Releases on a cluster

`cargo run --example releases URL DATABASES` against `tidewater dev`, with 60 to 200 ms between
regions. One run each of four releases that add a column, with about 260 writes a second, in a dev
build on a machine whose load average was 65 to 118 on 32 cores. The tails are mostly that load.

| Databases | Publishing, median | Usual write: median, p99 | During a release: median, p99 |
| --- | --- | --- | --- |
| 1,000 | 448 ms | 3.8 ms, 13.4 ms | 4.8 ms, 26.0 ms |
| 20,000 | 445 ms | 3.2 ms, 16.0 ms | 4.9 ms, 17.0 ms |

What a release costs an edge, in time and memory, is in [releases.md](releases.md).
