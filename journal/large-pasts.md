# The first answer about a large workspace

## The problem

A copy of the past [got each table whole](past-reads.md) when a statement first reached it. One row of
a 550 MB workspace therefore took 17 s, nearly all of it SQLite inserting 1.8 million rows and their
index entries. The aim was a cost that follows what the question reads, with answers that stay exactly
SQLite's, and no more stored bytes, since history is already over its budget.

## Options

**Page images in the store, rolled forward.** We measured this with stock SQLite on a file of 2 million
rows and three indexes (627 MB), through a VFS that fetched 64 KiB zstd chunks and slept 20 ms for each.
Updates to random rows stood for the changes between the image and the moment.

| Changes since the image | A row by key | 20 rows by an index |
| --- | --- | --- |
| None | 4 requests, 0.08 s | 54 requests, 1.1 s |
| 10 | 57, 1.2 s | 94, 1.9 s |
| 100 | 404, 8.3 s | 431, 8.9 s |
| 1,000 | 2,685, 56 s | 2,731, 57 s |

It is the fastest way to read the very moment of an image, and useless ten writes later, because each
change walks several b-trees one request at a time. Fetching those paths in parallel might gain a factor
of ten or so, which we didn't build. Each image also took 327 MB, against 173 MB for all of a similar
workspace's history, and a rebuild of the whole database to make.

That script was never committed, so the trial was made again on the real engine, as
`cargo run --release -p tidewater-history --example page_images -- 2000000` (commit bd29092). It counts
requests and bytes, and times nothing. The database took 615 MB and its image 277 MB, where the lake holds all of
such a workspace's history in about 200 MB. It also tries the other way to roll an image forward, which is to store
each write's page deltas.

| Way to the moment | Requests, one after another | Stored for each write, compressed |
| --- | --- | --- |
| Replay 10, 100, 1,000 or 10,000 writes as rows | 52, 353, 2,448 or 8,539, before the question's own | Nothing more |
| Apply page deltas | 4 by key, 6 by a text key and 54 for 20 rows by an index, beside fetching the deltas | 254 bytes more, where the row itself takes 131 |

Page deltas would answer a text key in 0.12 s at any size, which nothing else does. But they triple what a write
stores, before any image, and history is over its budget already. That decided it.

**Key ranges worked out from the SQL.** A parser that misjudged one view, trigger or join would give a
wrong answer with no error. It was not built.

**B-trees with holes** were chosen. They carry on the idea that already kept missing tables safe: stop
SQLite at a page. We write the table's b-tree ourselves, with the rows that have been fetched and a
page number that leads nowhere for each other range of rowids. SQLite finds the hole by its own seek, so
nothing needs to understand the statement. The lake's files are sorted by rowid, so a hole costs one row
group of each run, at any moment. An index is made from its own columns, sorted as SQLite would sort it.

## Figures

`tidewater bench --past 500 --seed 1`, and `--past 5000 --questions 5`, on a release build with its
folder in memory. The machine's 32 cores had a load of 35 to 65 from other work. Lake nodes were restarted
before each question, and a store request took 20 ms. Each cell has the median and the slowest in seconds:
of 20 for the first two rows and 10 for the next three at 550 MB, and of 5 at 5.6 GB. That is too few for a p99.

| | 0.2.0, 550 MB, once | 550 MB | Lake CPU | 5.6 GB |
| --- | --- | --- | --- | --- |
| A row by integer key | 16.8 | 0.14, 0.15 | 0.03 | 0.13, 0.14 |
| The first page, and a count up to 10,000 | 16.6 | 0.25, 0.28 | 0.20 | 0.26, 0.28 |
| A row by a text key | 18.7 | 0.55, 0.62 | 1.6 | 2.1, 2.8 |
| 100 neighbouring rows by an index | 18.5 | 0.49, 0.59 | 1.5 | 2.1, 3.4 |
| 20 scattered rows by an index | 13.7 | 1.0, 1.2 | 1.9 | Minutes |
| A scan of the whole table, once | 16.0 | 16.5 | 15 | Not timed |

The lake held 172.9 MB under both versions. The only addition is the bounds of the table column in each
row group, so that a read of one of a database's own tables skips the others. Nothing runs in the background.

A text key at 5.6 GB missed its 2 s, and the scattered filter was stopped after eight minutes.

## Indexes of very large tables

The lake has no index but the rowid, so the first question through an index reads that column for all 18 million
rows. Only a stored index would avoid that, at a cost in bytes. So the scan was made cheaper, and is repeated less.

- The scan decoded eleven envelope columns and made three allocations for each row. It now reads what merging needs,
  and hands over borrowed values.
- The scattered filter's column repeats along the table, so the sample left holes too wide to keep, and the table was
  loaded whole. A fetch now halves what it keeps whenever that passes 8 MiB, by a hash of the rowid. That leaves real
  entries as the bounds of narrower holes. It also notes where the hole's rows lay, and the next fetch reads only there.
- A row that an index leads to had over 1,000 of its neighbours fetched with it. Scattered, each costs a row group.
  Now it is the index's leaf and 64 on each side, and more only if the request goes on.

The same commands, with `--questions 10` and 5, at about 64afcbc. No quiet machine was to be had. This one has 32 AMD EPYC
cores and a load of 65 to 95, and the cluster ran at `nice -10` during the questions. So the CPU times can be trusted, and
the waits are on the long side.

| | 550 MB | Lake CPU | 5.6 GB | Lake CPU |
| --- | --- | --- | --- | --- |
| A row by integer key | 0.10, 0.12 | 0.02 | 0.18, 0.18 | 0.05 |
| The first page | 0.20, 0.24 | 0.13 | 0.24, 0.48 | 0.20 |
| A row by a text key | 0.70, **1.91** | 1.1, from 1.6 | 0.99, 1.08 | 4.4, from 10 |
| 100 neighbouring rows by an index | 0.32, 1.03 | 0.8, from 1.5 | 1.09, 2.36 | 4.1 |
| 20 scattered rows by an index | 0.69, 1.17 | 0.9, from 1.9 | 2.36, 2.61 | 4.1 |

Other runs at 550 MB, at normal priority: a text key took 0.49 and 0.93 s, neighbours 1.29 and 1.96, and scattered rows
1.85 and 2.41. Other runs at 5.6 GB, on a table without the updates: a text key took 1.3 to 1.7 s five times at a load of
70, 1.9 and 2.3 s at a load of 125, and 4.4 s at normal priority. Scattered rows took 1.6 to 3.3 s.

So a text key meets its 2 s at 5.6 GB unless the machine is starved. Its p99 of 1 s at 550 MB is **not shown**: the median
is within it, and one run's slowest was not. At that size the whole index is built, and its merge and its pages take one
thread. A window, as for larger tables, would take about 0.4 s of CPU in place of 1.1, but each later key would then cost
another scan. It was not tried.

By `perf`, a text key at 5.6 GB makes 1,590 requests and spends 31% of its CPU on putting typed columns back into rows and
taking values out again, 16% on merging runs, 12% on making and comparing keys, and only 10% on Parquet and zstd.
Comparing in the typed columns is the next step.

## What it costs to keep

Nothing is stored for these reads but the bounds in footers, and nothing runs in the background.
`cargo run --release -p tidewater-lake --example history -- --databases 5000 --changes 10000000` was run on 0.2.0 and on
1fd9777, on the same loaded machine. Bytes are means over the run's second half.

| | 0.2.0 | Now |
| --- | --- | --- |
| Bytes a change, with bases | 92.0 | 94.4 |
| Without | 62.1 | 63.2 |
| Ingest and compaction, µs a write, side by side | 3.4 and 7.3 | 4.3 and 9.4 |
| The same, in runs at other times | 3.3 and 6.9 | 4.5 and 9.6; 4.6 and 9.9 |

So history takes 2.6% more than in 0.2.0. The difference is in the texts of files that Iceberg shows: a base's row has
gone from 116.5 to 121.4 bytes, and a packed one only from 39.7 to 39.9. The
[77 bytes at 210 million changes](packing.md#the-result) would be about 79, which is an estimate, as that run takes
an hour. The budget of 56 is still missed with bases, for the reasons given there.

The lake's CPU for a write has risen by 29%, from 10.6 to 13.7 µs, though none of these reads runs in that example. In a
profile of a shorter run, 73% of the added samples were in the kernel, which faulted in and unmapped more memory. With
the node's own allocator settings the gap stayed (6.5 against 8.6 µs over the first million writes). The cause was not found.
The example itself had stopped working, as it stopped a node before that had checked the store.

## What went wrong on the way

- A table counted as large only by the row groups that held one database and began with that table. A test then
  failed in CI, and we took it for timing. Its database had fallen in the catalog's shard, as one in eight does, and the
  catalog wrote in every round. So no fresh file had such a group, and the table was loaded whole. On a busy shard that
  would have been the usual case. Shared groups are now counted by their keys, and the test always has them.
- An index's sample came from every fifth piece of the rowids, which can all be empty once a base holds a row at each
  end of their range. It now falls back to a scan.
- We assumed that `table_xinfo` would show a retyped column's mark. The hook takes it off, so an index
  on such a column was made in the wrong order, and the differential test caught the wrong rows. Those
  indexes now load the table whole, as do partial ones and those on expressions.
- An index of repeated integers took 1.5 s to make, and one of distinct text 0.5 s. Ties went on to compare
  two empty slices, which is slow in `memcmp`. Without that it takes 0.45 s.
- At 5.6 GB an index didn't fit the node's memory, so a text key fell back to the whole table: 149 s. Such
  an index now has holes too. Its bounds must be real entries, so they come from a sample of the rows.
- `integrity_check` would rightly complain of the made-up pages. It is the only reader of the free list and
  of the pointer maps of b-tree pages, so reading either loads the table whole.
- The console counted each table's rows for its heading, and read the whole log for its timeline. It now
  counts up to 10,000 until asked for more, and reads the last 50,000 records.

## What still loads a whole table

A request that reads over 48 MiB of it, stops at 64 holes or scans a very large index's columns eight times, a table `WITHOUT ROWID` or with a stored
generated column, the indexes named above, and a read under a later schema version.
