# Scanning live rows across databases

A table's live rows are a base and the runs after it, less whatever a later change overwrote. The aim
is twice the speed of DuckDB picking the latest rows from the same changes.

## Merge, or pick and then read

The lake can merge its files into one stream in key order. That moves every wanted column through the
merge, and a shard is one core's work. Since no operator depends on order (`repeatable-answers.md`),
scans instead **pick** first: a merge of the key columns alone gives a bitmap for each file. Any core
can then read any row group and filter it by its bits. The bitmaps are cached by snapshot, they answer
`count(*)` with no read at all, and they are Iceberg's position deletes. The ordered stream remains for
plain listings, which it lets stop early. The two were not timed against each other.

All partitions of a scan share one pick. If each asked the cache, an eviction and a compaction between
two of them could split different sets of files, and rows would be lost or doubled. A file that has
gone fails the scan, and the query is planned again.

## Picking without sorting

At 200 million changes a first query spent 2.6 of its 6 to 8 CPU seconds picking, and two fifths of that in
the merge's sort and gather. Rowids lie close together, so `newest.rs` goes from the newest source to the
oldest with a bit for each key that it has seen. A cold count fell from 2.7 to about 1.9 CPU seconds (the lake's
format changed between the two, so that is approximate). Primary keys, and rowids too sparse for the bound on
memory, still go through the merge.

## Against DuckDB

`tests/analysts/bench.py`: 200,354,112 changes to jobs in 100,000 databases, giving 40.2 million live jobs
(21.2 million at the old snapshot, halfway), and a million customers. The lake, 12.8 GB in 457 files, is as its
own compaction left it, with 20 commits still in fresh files. DuckDB 1.5.5 gets sorted Parquet that the generator
wrote without the lake, and the faster of `QUALIFY row_number()` and `arg_max`, which was always the latter. Both
read from memory, on the same four cores and at the same priority. "Cold" is a new process's first query, with
nothing cached; DuckDB keeps its footers. Every answer was checked against DuckDB's.

The machine had a load of 55 to 85 on its 32 cores, so CPU time is the steadier figure.

| Seconds of wall time (CPU), median of 3 | Cold | Again | DuckDB picking | DuckDB on plain live rows |
| --- | --- | --- | --- | --- |
| newest count | 0.88 (1.95) | 0.01 (0.02) | 4.02 (14.46) | 0.00 (0.00) |
| newest filter | 2.33 (7.59) | 1.23 (4.54) | 11.94 (46.87) | 0.56 (2.22) |
| newest group-by | 1.74 (5.71) | 0.80 (3.00) | 7.74 (30.51) | 0.22 (0.74) |
| newest join | 2.19 (5.11) | 0.73 (2.73) | 7.89 (28.15) | 0.61 (2.06) |
| newest top-k | 3.10 (7.05) | 1.33 (3.81) | 10.40 (41.19) | 0.39 (1.38) |
| old count | 0.99 (2.92) | 0.01 (0.02) | 2.15 (8.48) | 0.00 (0.00) |
| old filter | 4.05 (12.27) | 2.26 (8.03) | 8.84 (33.64) | 0.33 (1.26) |
| old group-by | 3.48 (8.88) | 1.80 (4.79) | 7.54 (20.10) | 0.19 (0.41) |
| old join | 3.96 (7.92) | 1.80 (4.17) | 6.96 (19.76) | 0.55 (1.35) |
| old top-k | 5.27 (11.37) | 3.42 (7.75) | 8.46 (29.04) | 0.28 (0.92) |
| geometric mean | 2.43 (6.22) | 0.57 (1.53) | 6.94 (24.53) | 0.13 (0.34) |

A cold query is **2.9 times** as fast as DuckDB picking, on a quarter of the CPU. Setting our worst run against
its best gives 2.4. The closest is the top-k at the old snapshot, at 1.6. DuckDB answers a plain count from its
footers; on the other queries the plain copy is 4 to 8 times as fast as a cold query at the newest snapshot, and
7 to 19 times at the old one. An earlier benchmark, at 10 million changes on a lake that was freshly
compacted, gave 2.6 to 3.9.

[Random queries](random-queries.md) then made us switch off or guard several of DataFusion's rewrites, so we ran it
all again at `2ec6c5a`, on a new lake of the same size, with other work kept mostly to other cores. It had cost nothing that shows:

| Geometric mean of the ten | Cold | Again | DuckDB picking | DuckDB on plain live rows |
| --- | --- | --- | --- | --- |
| One node | 2.08 (7.07) | 0.47 (1.69) | 6.92 (27.54) | 0.13 (0.37) |
| Four nodes | 0.65 (8.24) | 0.19 (2.05) | | |

That is 3.3 times DuckDB's speed, and 2.1 for the closest query, the old group-by. Counts aside, the plain copy is
3 to 30 times as fast as a cold query.

## Where the time goes

- The old snapshot was the worst gap, and packing settled runs widened it: the filter went from 13.5 to 23 CPU
  seconds. Half of that was spelling out the text of rows that were then dropped. Applying the pick first
  brought it to 12.3, and the group-by from 14.0 to 8.9.
- What remains there is that a settled run spans far more than the snapshot, and all of it is decompressed.
- Elsewhere decoding dominates, and the profile is flat: zstd's sequences are about 13%, making string views 9%,
  and making zstd contexts for each column chunk 6%. The exact sum is 3 to 4%. We had feared worse.
- `count(*)` with cached bitmaps counts bits, in 10 ms.

Small dictionaries for text columns (8 KiB, then falling back) were tried at 10 million changes. CPU fell from 230
to 180 ms for the filter and from 170 to 140 for the group-by, and didn't for the join (380, 400) or the top-k
(190, 200). That was too little to take without measuring the cost to compaction.

[Later work](scans-at-scale.md) made picks cheap at each new snapshot.

## Priority

Query threads first ran at nice 19. On a busy machine they all but stopped: the in-process tests'
slowest case took 75 s. They now run at nice 5, a third of an ingest thread's weight.
