# An aged lake

## The problem

The lake had only ever held minutes of history, and [80 TB was on paper](lake-scale.md).

## Making one

`--example aged -- full` runs the real policy over 545 days of 30,000 changes a second, on files that are only names. The 100 tables get shares
by Zipf's law, and a fifth of the changes are inserts. One shard is simulated and stands for all 64. The embedded store then gets real manifests, 263,000
real pages of stamps, and real files for what a node reads as it starts and for one workspace's rows in three tables. Another process runs a lake node on that,
with [S3's delays](store.md#standing-in-for-s3), and checks each row that it reads.

The workspace's files have 32,768 rows each and not 64 MiB, so their footers are too small. Compaction is off, as it would find names. A read
leaves out SQLite, but starts without even the app's index. The names' sizes come from a model, so bytes are counted by `-- small` instead, which takes 16
databases' busiest table through the same days with real files: 3.1 million changes. All figures are single runs on a busy machine.

## What it showed

No request straggles in these runs.

| What | 2.4 hours old | Aged | Mended | By |
| --- | --- | --- | --- | --- |
| `head` | 166 KB | 172 KB | | |
| The manifest that each shredding puts | 66 KB | 1,552 KB | 52 KB | Archiving whatever is an hour old. A growing table has one base, so the old rule archived nothing |
| Finding a time's snapshot, p99 | 237 ms | 658 ms | 221 ms | Guessing from the pace of commits, with four gets at a time, in place of halving |
| A cold read of a row, p99 | 297 ms | 513 ms | 439 ms, but see below | Packed row groups of 4 MiB, not 16. They cost 0.3 bytes a change |

## Cutting history by time

A settled run could span nine months, so that a row's images met and only the first was stored whole. A day's changes were spread through all of it.

| A run spans at most | A day's changes, in weeks' bytes: median and most | Settled changes, bytes each | All bytes a change | A cold read, p99 | Rewrites of a change |
| --- | --- | --- | --- | --- | --- |
| Half the retention | 27 and 36 | 37 | 66 | 439 ms | 5.5 |
| 28 days | 4.0 and 7.7 | 53 | 82 | Not run | Not run |
| **7 days** | **0.95 and 2.05** | **66** | **95** | **585 ms** | **4.3** |

`--run-days` gives each row. Half the updates go to a table's newest eighth. If they fall on all rows alike, a week's runs take 102 bytes, where long ones took 68. Of the 95, nearly 5
are footers and lists of words, which would be less in full-size files. With row groups of 16 MiB, the week's p99 was 1.1 s, since a read takes a group from each of up to 78 runs.

No span meets all three aims. The week makes a query on some days 18 to 29 times cheaper. It costs 43% more storage, and takes the cold read past 500 ms.
The span is `Options::longest_run`. Short runs can be merged later if it is raised, but nothing cuts long ones.

## Where the bytes go

The 95 had since become 101. A packed column's path has two parts, and its encoding was asked for under one, so numbers and the lengths of text were stored plain.

| Bytes a change | Settled changes | The base | The log | All | CPU a change |
| --- | --- | --- | --- | --- | --- |
| Before | 72.0 | 24.7 | 4.0 | 101.1 | |
| With the encodings, and zstd 9 for files whose rows took three days to gather | 64.9 | 21.2 | 4.0 | **90.5** | 28 µs |
| The same with `--run-days 273` | 37.1 | 21.2 | 4.0 | 62.7 | 37 µs |

Of a settled change's 65 bytes, text takes 42, other values 11, the envelope 8 and lists of words 5. Its `cause` takes under 0.1. The CPU includes the example's own.
Levels were compared over 100 days: zstd 1 stored 87.5 bytes for 17 µs, zstd 9 about 83 for 25, and zstd 16 stored 81.8 for 94.
Splitting times into streams of bytes gained nothing. A purge still writes at zstd 1.

### Why 56 bytes are out of reach

A day's changes show whole rows. To read them from two weeks' bytes, each week must hold every row that it touches whole, or else each old row costs a request.
On paper four changes in five are their row's first of the week, and a row's [entropy](packing.md#the-floor) is 54 bytes. That is 43 bytes, and a time takes 3.5 and one copy of the
live rows 11. So a perfect coder would store 57. Giving up the cheap day isn't enough either: that stores 63, as outside engines must read the base.
We kept the week, which meets the other two aims.

## Fewer requests in a row

A cold read was ten requests deep, and fetched and decoded a row group from each of up to 98 runs. These runs have 0.5% of stragglers and as many failures.

| Step | Median | p99 |
| --- | --- | --- |
| Before | 469 ms | 744 ms |
| The tables that the SQL names are opened while the database is still looked up. From over 16 files only keys are fetched at first, and a run without the row is skipped | 352 ms | 571 ms |
| The keys too are fetched meanwhile, and decoded once | 339 ms | 568 ms |
| A run is skipped if a later one has the same rows | **300 ms** | **436 ms** |

The probe's row changes in most weeks, which is why the last step mattered. A read of all of such a table now waits for one more round of requests after the keys.

## What is left

- A lake that has passed its retention keeps a second base. By the model, bases take 64 bytes a change at 36 months, if no row is ever deleted.
- The model of sizes still has 95 bytes a change.
- The log has 13,000 files in each shard, so a read of an old moment fetches a list of 1.6 MB.
