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

A text key at 5.6 GB misses its 2 s. The lake has no index but the rowid, so the first question through an
index reads that column for all 18 million rows: 10 s of CPU, on 16 threads. Only a stored index would
avoid that, at a cost in bytes.

The scattered filter at 5.6 GB was stopped after eight minutes, with its five questions unfinished. That is the
pace of loading the table whole. The likely cause is that this column repeats along the table, so the
sample leaves holes too wide to keep. Thinning such a hole before filling it is the next thing to try.

## What went wrong on the way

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

A request that reads over 48 MiB of it or stops at 64 holes, a table `WITHOUT ROWID` or with a stored
generated column, the indexes named above, and a read under a later schema version.
