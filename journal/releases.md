# What a stream of releases costs an edge

All figures are from a shared machine of 32 cores, whose load average was 25 to 135.

## The first write after a release

Every database upgrades on its next write, and that ran on the thread that serves requests. With 12
tables it took 524 µs, against 3 µs for the write: a new connection, two lenses and three parses of
the schema. At 2,600 writes a second over 20,000 databases, a release more than doubled p99.

| Option | Verdict |
| --- | --- |
| Remember the first database's page delta | The first page holds the file's size and free list, so no two deltas are the same |
| Send every upgrade to a worker | Frees the thread, and keeps the cost |
| **Remember the edit to `sqlite_schema`, by fingerprint** | 6 µs. It serves when no b-tree changes and no row must be checked. The rest go to a worker |

The connection that makes the edit never loads the new text, so it serves the next database too.

`cargo run --example releases URL 20000 [index]` against release builds of `tidewater dev` with one
region, old and new in turn. 32 writers pause 10 ms between writes, and each run has four releases.
Each cell is the p99 of acknowledgement in ms, usual → during a release.

| Release | Build | Run 1 | Run 2 | Run 3 | Ratio | Edges' CPU, s |
| --- | --- | --- | --- | --- | --- | --- |
| A column | Before | 8.4 → 20.3 | 7.8 → 22.3 | 5.7 → 14.9 | 2.4–2.9 | 57–70 |
| A column | After | 7.2 → 8.3 | 8.2 → 8.9 | 4.7 → 4.1 | 0.9–1.2 | 32–49 |
| And an index | Before | 7.6 → 22.5 | 7.5 → 22.9 | 4.9 → 13.4 | 2.7–3.1 | 60–77 |
| And an index | After | 6.8 → 11.2 | 6.7 → 12.2 | 6.1 → 10.8 | 1.6–1.8 | 93–96 |

The worker's way costs half as much CPU again, for a third more writes. The data was in memory, so
there was no fsync to hide behind, but the machine's load raised the usual p99.

## Connections

A soak had grown edges to 720 MiB, and the guess was the pool. `cargo run --example versions churn`
has a release every 3,000 writes, from ten live versions, and never repeats a statement's text.

| Resident MiB at version | 31 | 61 | 91 | 121 |
| --- | --- | --- | --- | --- |
| 512 idle connections of 256 statements | 166 | 301 | 301 | 301 |
| 64 MiB of idle connections | 91 | 91 | 95 | 96 |

SQLite is asked for a statement's size once, when it is prepared. Each group also had lenses of its own,
and so connections of its own. A lens's id is now a hash of its two versions.

## Retired versions

These packs have since given way to [versions as changes](versions-as-changes.md).

A sleeping database may be on any version, and a new one replays every backfill, so no definition can
be dropped. Each was kept whole, twice on an edge that had published, and written into every checkpoint
of every group.

| Option | Verdict |
| --- | --- |
| A file for each group | Flat memory, but a read on the serving thread, and one more file to copy, check and repair |
| Sharing unchanged tables | Leaves the plans, and the checkpoints |
| **zstd over 64 retired versions at a time** | No I/O, and the checkpoint takes the packs as they are |

| Versions of 12 tables, ten live | Whole | Packed |
| --- | --- | --- |
| 501 | 1,556 KiB | 203 KiB |
| 2,001 | 6,219 KiB | 222 KiB |

Up to 63 retired versions wait for their pack, at 3 KiB each. Past that a version adds about 90 bytes to
a node, and 16 to each group. So memory still grows, by about the text of a migration. Lake nodes keep
versions whole, in caches.

Compiling replayed every backfill to prove that a new database can be built. It now starts from the
sample that the last version was tried on, if this node has it.

| 500 versions, three runs, dev builds | Before | After |
| --- | --- | --- |
| Compiling the 501st | 52–55 ms | 16–18 ms |
| Waking after all 500 | 52–54 ms | 66–69 ms |

Waking got slower, which I put down to opening the packs and didn't profile. Compiling still opens them
all, and took 36 ms at version 2,001 in a release build. Making a database still replays every backfill.

## 200 versions in an hour

A release build of `tidewater dev` with one region, its folder in memory, using about one core. Two
programs ran against it at once:

- `tidewater bench --url URL --databases 2000 --rate 500 --seconds 3640`, which checks every read.
- `cargo run --example storm URL 3600`. It publishes every 18 s, and keeps eleven versions live: a rename,
  a new column, a retype of an indexed one, a backfill and a drop, in turn. Four writers use six versions.
  It asks for compaction every 30 s, and repeats old queries at snapshots and at times.

| | |
| --- | --- |
| Traffic | 500 writes and 3,000 reads a second. None was wrong, refused or unknown |
| Acknowledgement: median, p99, most | 0.7 ms, 7.7 ms, 436 ms |
| Worst lag | 2.6 s |
| Old queries | 2,432 were repeated during the run, and all 2,432 again at the end. No answer changed |
| Audits of homes and lake | Exact, as was the count of the old versions' 70,723 rows |

| Anonymous MiB at minute | 0 | 10 | 20 | 30 | 40 | 50 | 60 |
| --- | --- | --- | --- | --- | --- | --- | --- |
| The largest edge | 313 | 276 | 300 | 355 | 450 | 397 | 501 |
| The larger lake node | 141 | 554 | 691 | 716 | 781 | 749 | 897 |
| The store | 64 | 320 | 575 | 687 | 847 | 931 | 945 |

Memory was not flat. The benchmark inserts, so the rows grew from 200,000 to 565,000, and an edge's files
to 277 MiB, which its page cache of 1 GiB can hold. That would explain the edges, but I didn't profile
them, nor the lake or the store. The build had everything above, but not yet upgrades in several records.
