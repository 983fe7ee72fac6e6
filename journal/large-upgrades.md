# Upgrading a database that doesn't fit in memory

## The problem

An upgrade was one transaction: its pages and row changes in memory, then one record. Past 256 MiB it
failed, for good. Retiring a dropped column was enough, so a database of 300 MB could hold its app on
an old version for ever, while databases may have 10 GB.

The limit was not one number to raise. Nine things grew with the database:

| Where | What |
| --- | --- |
| Engine | Written pages, SQLite's journal, its sorts, the captured rows, the map of touched keys |
| Edge | The staged item on every member, and the record in a buffer of 1 GiB |
| Lake | The shipment and its fresh file, and the first compaction, which holds a snapshot's files in memory |

## Avoiding the work

| Option | Why not |
| --- | --- |
| Never remove a retired column | A write would cost more with each retired version, and data that was dropped would stay |
| Remove it later, in small records | A column goes only when no row has it. Meanwhile the database fits neither version's storage, so each step needs a storage and a lens of its own |
| Fill a new table or index in small records, kept up by triggers | Writers would go on, which is its attraction. SQLite can't build part of an index, and the half-built table changes the fingerprint and the root pages |
| Run a backfill in ranges of keys | Only some statements can be cut up, `random()` would come out otherwise, and a failure at the last row can't be undone |

Each covers some migrations and leaves the backfill needing an atomic change. Once that exists, it
covers them all. So there is one large path, and it runs the same statements as the small one.

## The engine

The first try is in memory, as before, and ends at the limit. The second has no journal, since a
failure throws everything away, and puts the rest in scratch files. Touched keys go in a temporary
table on a second connection: on the first, they would have changed what `changes()` tells a migration.

A copied table leaves as many free pages as it has. `PRAGMA incremental_vacuum` searches the free list
for each page that it moves, which by SQLite's source is quadratic when the table has shrunk. Switching to
full auto-vacuum for the one commit does it in a single pass.

The engine alone, in a dev build, on 260-byte rows. Pages and scratch files were stored run-length
coded, so that 10 GB fitted the machine. One run each, at a load average of 50 to 95 on 32 cores.

| | 1 GB | Peak MiB | 10 GB | Peak MiB |
| --- | --- | --- | --- | --- |
| Retire a column | 14 s | 43 | 329 s | 51 |
| Backfill | 19 s | 91 | 276 s | 91 |
| Index | 8 s | 107 | 90 s | 107 |
| Delete half | 7 s | 107 | 82 s | 107 |
| Rebuild that changes every row | 76 s | 123 | 598 s | 114 |

One thing still grows. A `DELETE` that fires triggers or foreign keys first collects its rowids in
SQLite's memory, at 24 bytes each.

## The pages

| Option | |
| --- | --- |
| Every member runs the upgrade | Nothing to send, but followers run no SQL, and three machines would have to agree to the byte |
| Stage the delta on disk, and apply it in place | Sends only what changed. Applying takes minutes, during which reads, checkpoints, copies and repairs all need an overlay |
| **Fill a second file, and swap** | Sends unchanged pages too. The commit is one assignment |

The second file is held as an arriving database's is, so checkpoints, replay after a crash, copies to
a lagging member and the removal of abandoned files needed no new code, and the checkpoint's format is
the same. After a failover it starts again: resuming would need the scratch files on two machines.

## The rows

| Option | |
| --- | --- |
| Many records, which the lake hides until the last | Every reader, base and Iceberg table would have to know of half-upgraded databases |
| One record in pieces, held by the ingester until whole | The edge must keep all 10 GB until then, ten times its buffer, and the shard's other databases wait behind it |
| The lake runs the upgrade itself | It needs the whole database there, and still has to commit the rows at once |
| **Send the rows first, and commit a small record that names them** | The lake must be reachable for a large backfill |

The rows never enter the log or the buffer, so moves, spooling and lag see an ordinary record. The
writers are held, so the LSN is known in advance. The time is not, so readers take it from the manifest,
as they do a fresh file's snapshot. Parts are sorted and disjoint: a read goes through them one after
another, and compaction streams them.

The sweep for orphans takes unnamed files after six hours, and an edge can be cut off for longer between
its commit and its shipment. So each part has a pin, which goes once the database has passed that LSN.

## Failing

A failed upgrade was tried again a second after any write. At this size that would hold the writers
nearly all the time. Later tries now run on a snapshot without the lock, and only one that gets further
is run for real. If a checkpoint overtakes the snapshot, the next try takes the lock, after a rest of four
times its length. Keeping the old pages for the snapshot would remove that case.

Size was the wrong test for that. A recursive backfill over one row that is its own parent ran for its minute,
failed, and took the lock again a second after the next write. Any try that takes over a second to fail now
hands over to rehearsals.

## On a cluster

`cargo run --release --example large_upgrades DIR 1000` against `tidewater dev --regions 1 --latency 0`,
on tmpfs: 4 million rows, 1,040 MB, with 24 small databases on the same three edges taking about 300
writes a second. The home's and the lake's sums are checked after each step. Load average 65 to 95.

| | Seconds | Running, rows, pages | Neighbours' p99, most (ms) | Peak MiB: leader, followers, lake, store |
| --- | --- | --- | --- | --- |
| Filling it | | | 6.4, 137 | 1,961, 825, 561, 183 |
| At rest | | | 4.6, 82 | 1,541, 641, 329, 122 |
| Backfill | 48 | 13, 5, 29 | 6.4, 177 | 2,718, 738, 1,155, 235 |
| Retire a column | 41 | 10, 0, 30 | 5.9, 142 | 1,428, 822, 1,126, 241 |
| Change a default | 39 | 9, 0, 29 | 5.5, 129 | 1,443, 748, 418, 215 |
| Retype | 41 | 10, 0, 30 | 5.2, 159 | 1,458, 705, 369, 212 |
| Rebuild | 111 | 61, 6, 43 | 5.7, 213 | 1,415, 753, 1,141, 296 |
| Index, to 1,503 MB | 82 | 9, 0, 71 | 6.1, 275 | 1,876, 813, 1,130, 302 |

The lake answered for the upgraded rows 1.2 to 2.5 s later. An earlier run, at 1,144 MB and a like
load, was worse: 44 to 120 s, p99 of 6.1 to 14.7 ms against 5.1 at rest, and 1,442 MiB on a lake node.
Edges and lake nodes each had a cache of 1 GiB. The leader's peak in the backfill is that cache, still
full, plus the first try in memory. No cluster was run at 10 GB, nor on a real disk.

I expected SQLite to be the slow part. It is the pages: while neighbours write, large items trickle
into the log at about 20 MB a second. So the database's own writers wait 40 to 110 s for each GB, which
is this design's price. Sending only changed pages, with each member copying the rest from its old file,
would mostly help an index.

## How it is tested

A third of the upgrades in the engine's tests, the model's included, also run through scratch files
with 4 KiB of memory, and must give the same changes. The simulation shrinks the limit to 2 or 8 KiB and
backfills every row: of 20,000 seeds, 3,231 committed a large upgrade and 1,950 put one off, and none
failed. It catches a record that lacks its last part. The lake's random histories run again with every
upgrade sent in parts.

Those seeds were too few. I had left the scratch files without checksums, and seed 205,893 damaged one
before it was delivered, so the lake got wrong rows. They have checksums now, which the timings above lack.

Two other faults turned up on the way. Rows that a migration's foreign key action deleted from a
database's own table never reached the lake. And upgrades had no time limit, though the manual gave one.

## Other work on large databases

At 1.6 GB, an export took 11 s and an import 220 s. A restore of 44 rows took 117 s. It compared both
whole databases twice, the second time inside a transaction that may last 60 s, so a few GB could not have
been restored at all. Now the second pass reads only the keys that differed before, and those written
since. At 1.5 GB it took 129 s, and a client that wrote five times a second waited at most 84 ms, with
a lucky lake commit just then. A fork took 154 s. One run each.

A restore has [since taken this path too](restores.md#a-million-rows-through-the-homes-disk). At the time it was one
transaction in memory. The large path could carry it only if the home ran a client's statements through
scratch files for many minutes, with a client that may vanish. Restoring in parts would show readers half of it. So one
that is too large is refused and names the fork, before it takes the lock if its rows' bytes alone are too many.
