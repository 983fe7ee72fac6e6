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

## Against DuckDB

`tests/analysts/bench.py --changes 10000000`: 10 million changes (four in five are updates) in 100,000
databases, giving 2.08 million live jobs, and a million customers. Four cores each. Our store is in
memory and DuckDB's files are in the page cache. The lake is freshly compacted, so a live one, with a
tail of fresh files, will do worse. DuckDB 1.5.5 gets the faster of `QUALIFY row_number()` and
`arg_max`, over sorted Parquet that it wrote. "First" is at a snapshot that no query has read, which is
the usual case for the newest snapshot under traffic; "again" has its bitmaps cached.

The machine's 32 cores had a load of 35 to 160 from builds, and our threads run at nice 5, so single
figures are good to a factor of two at best. The target's size, 200 million changes, was not run.

| ms, median of 3 | First | Again | DuckDB picking | DuckDB on plain live rows |
| --- | --- | --- | --- | --- |
| count, newest | 58 | 11 | 263 | 2 |
| filter, newest | 109 | 66 | 926 | 56 |
| group-by, newest | 103 | 72 | 505 | 20 |
| join, newest | 180 | 170 | 607 | 147 |
| top-k, newest | 99 | 56 | 643 | 52 |
| count, old | 44 | 4 | 145 | 1 |
| filter, old | 159 | 161 | 538 | 28 |
| group-by, old | 150 | 101 | 341 | 11 |
| join, old | 226 | 178 | 529 | 93 |
| top-k, old | 177 | 158 | 626 | 40 |
| **Geometric mean** | 117 | 63 | 460 | 22 |

So a first query was 3.9 times as fast as DuckDB picking, and 5.3 times as slow as the limit. Two
earlier runs, on a busier machine and before the last changes, gave 2.7 times (197 against 530 ms) and
2.6 times (252 against 652 ms). In each, the join at the old snapshot was among the closest; in the
first it was a tie.

## Where the time goes

`perf` on repeated queries, at 270 to 570 ms of CPU each, and about 210 ms more to pick:

- Decoding dominates, and the profile is flat. zstd's sequences are 17 to 27% of the filter, the
  group-by and the top-k. Making and clearing zstd contexts for each column chunk is about 8 to 12%.
- The exact sum is 9% of the group-by. We had feared worse.
- The join spends 23% in its hash table, and repartitions both sides, although rows that join on `_db`
  are always in one shard. Telling DataFusion so is the next thing to try.
- A base and its runs hold more rows than are live, and dead ones are decoded before they are dropped.
  That is part of the gap to plain Parquet, and grows at old snapshots, whose bases are thinned.

`count(*)` took 25 ms with cached bitmaps, as it decoded the database id for nothing. Counting bits
takes 4 to 11.

Small dictionaries for text columns (8 KiB, then falling back) were tried, in alternating runs. CPU
fell from 230 to 180 ms for the filter and from 170 to 140 for the group-by, and didn't for the join
(380, 400) or the top-k (190, 200). That was too little to take without measuring the cost to
compaction, so the files are unchanged.

Not done: carrying a pick forward from one snapshot to the next, pruning by column statistics, and
splitting one shard's pick over several cores.

## Priority

Query threads first ran at nice 19. On a busy machine they all but stopped: the in-process tests'
slowest case took 75 s. They now run at nice 5, a third of an ingest thread's weight.
