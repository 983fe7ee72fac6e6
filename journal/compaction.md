# Bases and compaction

## The problem

Reading must follow the live data and not the length of history. Storage should come to 56 bytes a
change, ingest and compaction together have about 15 µs of CPU a write, and no answer may change.

## One merge

Support's reads, analysts' scans, loading watermarks, merging runs and cutting bases are all the same
operation: merge sorted sources, and either keep every change or the last of each key. Runs never
overlap in snapshots, so ties are settled by the order of the sources and no LSN is decoded.

It merges a block at a time with the standard library's stable sort, which finds the sources' runs,
and gathers columns with Arrow's `interleave`. We didn't build a heap to compare it with. One column
of 1.3 million live rows takes 190 ms on a core.

Because the order doesn't depend on the files, a scan that misses one needs no snapshot of its own.
It plans again, starts at the database that it had reached and skips the rows that it has returned.

## When to cut a base

| Rule | Verdict |
| --- | --- |
| When the changes rival the last base | The design's first rule. An insert-only table would be copied at each doubling and gain nothing |
| **When a read would touch twice the live rows** | Chosen. Each run counts its inserts less its deletes, which gives the live rows without reading any |

Old bases were first kept if four times their *rows* had changed since the one before. But a base
row is 117 bytes and a merged change 56, so that would have let bases take a third of the lake. The
rule now compares bytes.

A base can't be chosen by the latest time among its rows. It lacks the rows that were deleted before
it, so its time is that of every change and event that went into it. That is a planted bug now.

## Stored bytes, before packing

[Packing](packing.md) has today's figures, and changed when settled runs are merged. These are why it
was needed.

From `--example history`, which feeds one node the benchmark's traffic. "First rows" are the
preloaded inserts, and count as changes.

| Databases | First rows | Writes | B a change | Without bases | Put a write | Ingest + compaction |
| --- | --- | --- | --- | --- | --- | --- |
| 2,000 | 0.2 million | 2 million | 117 | 87 | 483 B | 3.6 + 8.6 µs |
| 2,000 | 0.2 million | 20 million | 100 | 81 | 560 B | 4.0 + 10.3 µs |
| 100,000 | 10 million | 4 million | 112 | 111 | 535 B | 5.0 + 8.3 µs |
| 100,000 | 10 million | 40 million | 120 | 82 | 687 B | 5.9 + 13.3 µs |

CPU is process time on a shared, overloaded machine, with the store in memory and no HTTP. It
includes encoding the shipment. The largest run is over the budget, by a quarter. Puts are 4 to 6
times what is stored. A real cluster at only 5,000 writes a second spent 22 to 26 µs a write
in its two lake nodes. In the worse run a quarter of that was the kernel zeroing pages that the
allocator had given back between jobs, and `MIMALLOC_PURGE_DELAY=60000` took that out of the profile.

We had guessed that sorting by key would be enough for 56 bytes. It is, but only where a key's images
meet: a run with four images of each key measured 56.4 bytes, plus 3.5 to 4.5 for the log. The
benchmark updates rows uniformly at random within a database, so the first image of a key in *each*
run costs the full 110 bytes. And a fifth of its writes are inserts, so the table outgrows its runs
for ever, and one base alone is 23 bytes for every change ever made. Traffic that returns to recent
rows, as real work does, would do much better, but we have no measurement of that.

What we then thought would close the gap, and why we didn't take it:

- Storing only the fields that changed. The files would no longer be rows that Iceberg engines read.
- Merging every era into one run more often. The budget of CPU is already spent.
- Leaving out bases. Reads would then grow with history.

Merging an era as soon as it closes, not only once its base is certain to stay, took the 1,000-database
run to 72 bytes without bases. We have no figure for that run from before the change.

## What a simulation of the policy found

`policy_tests.rs` runs the policy on imaginary files for 640 million changes. Runs may span only a
sixteenth of the retention, so that they can expire. In a table that grows for a long time without a
base, each such stretch kept up to seven leftover runs of every size: 105 runs to read, and rising.
A full stretch is now merged whole.

| Live rows | Rewrites of a change after shredding | With packing | Most runs since a base |
| --- | --- | --- | --- |
| 1 million | 3.7 | 4.7 | 13 |
| 10 million | 4.6 | 8.3 | 21 |
| Growing to 128 million | 5.0 | 8.7 | 27 |

## Reading one workspace

All three tables of a random database at a random time, with nothing cached and 20 ms for each
request. The wait is the simulated latency plus all of the CPU time. It leaves out building the SQLite
file, and the time to transfer the 5 to 9 MB that 16 to 21 requests bring.

| Databases | History | p50 | p99 |
| --- | --- | --- | --- |
| 2,000 | 2.2 million | 131 ms | 179 ms |
| 2,000 | 20.2 million | 141 ms | 213 ms |
| 100,000 | 14 million | 137 ms | 168 ms |
| 100,000 | 50 million | 143 ms | 248 ms |

The median hardly moves. The tail is CPU time, and it grew by 48% in the larger lake.
The chain is six requests deep at any size: `head`, the shard's manifest, then footers and row groups
for the log and again for the tables. We chose small row groups fetched whole over page indexes, which
would move fewer bytes but need a request for each column.

## A million tiny files

`--example backlog --files 1000000` makes 31,250 commits of 32 one-record files with compaction off,
then turns it on under two readers that check their answers. The store is in memory with no latency.
It was down to 468 files after 136 seconds, and every answer was right. Reads took up to 6 seconds
while the backlog stood, and 14 ms at the median afterwards. With replaced files listed in the manifest,
it was 384 files after 95 seconds.
