# Caps and usage

One tenant could fill an edge, an unpaid one could only be deleted, and nothing said what any had used.

## Caps

**Where they live.** They are part of a database's identity in its group's log, so failovers, copies and moves carry them.
A record of their own would have given listeners an empty transaction, and the lake a new kind of row to keep for ever.
So the catalog has a copy, as it has of revocations. It is written first, and the driver sends it until the home has it.
Each of the two settings has its own date, so copies merge in any order, and a catalog that was put back can't undo one
setting while it changes the other. The cost is that a group which is put back from just before a change of caps, and lacks
nothing else, isn't noticed. Any reseed mends it.

**What is measured.** The file's length would let a tenant fill free pages after its cap was lowered, and the whole stored size
would refuse a delete for the sake of its idempotency key. So the cap counts the main file's pages in use. SQLite writes that
number in the first page at each commit, where the check costs a comparison. Judging commits and not statements lets a
transaction swap one large row for another, and refuses a sync client's push whole.

**Deletes can grow a database.** Twenty deletes from an FTS5 table took its file from 74 pages to 100. So a transaction of only
deletes passes. But a trigger could then add anything, so one that also adds rows is held to twice the cap. A contentless
full-text index that a delete's trigger fills is not held.

**Suspension is not `Writes::Refused`.** That also stops examinations, and lets a transaction begin before an upgrade, on
the ground that a read-only refusal never passes. This one does.

## Usage

Only the last of these was built. The others lost on paper.

| Design | Why not, or why |
| --- | --- |
| A record in each database's log | Reads would move LSNs and wake listeners and sync clients. Two million records every five minutes are 6,700 a second |
| An app of Tidewater's own, with ordinary databases | Every list, count, evacuation and drain would have to hide them |
| Objects of their own in the bucket | Repeatable answers need a place in `head`, and then compaction, retention, scrubbing and backups |
| Batches that pass through a table of the catalog | The lake already keeps that table's history by snapshot. Each row is deleted as it is inserted, so the catalog doesn't grow |

A row's key is its app and hour, so the lake's order lets a query skip other apps and add up one hour at a time.
Readers take each batch's random id once, so a write may be repeated freely. A request counts as its reply leaves the home,
and so not when it is run again. A serving thread only appends to a list. Another thread keeps the sums, of active databases alone.

Counts aren't on an edge's disk, so a crash loses up to five minutes of them. They wait while the lake is behind, or they
would fill the buffer that the catalog needs during that outage. `rows_read` is rows returned, since counting those that
SQLite visits would take a patch to its inner loop. Idle databases are sized daily, as hourly would be 1.4 billion rows a month.

## What they cost

These are single runs of a test build on a busy machine, with hand-overs at least 30 times as often as by default.

| What | Figure |
| --- | --- |
| The counting thread, under `tidewater bench --traffic app --databases 300 --rate 400`, by the kernel's times for each thread | 13 ms of the edges' 26.7 s of CPU, or 0.05% |
| The functions for caps and usage on serving threads, with all decoding of changes, by `perf` in that run. It misses inlined code | About 0.13% |
| Adding up one hour of 100,000 databases | 0.42 s cold, and then 0.22 s. Reading one of them takes as long, as every name is read |

Sizing each group once a day left a new, idle database with no row until the next. So the day's pass now goes on from its last id.

By arithmetic, a database takes about 25 bytes of a batch. So 400,000 active ones on 150 edges make a write a second to the catalog, and
120 MB an hour in one shard of the lake. Only retention bounds that, at 1.6 TB before compression for 18 months.
