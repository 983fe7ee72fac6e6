# Rows in Parquet

## The problem

A SQLite column can hold any storage class in any row, a retype can change it mid-file, and text
needn't be UTF-8. Every value has to come back exactly. Analysts want plain typed columns, outside
engines must read the same files, and 80 TB for 18 months leaves about 56 bytes a change.

## Typed columns, not Variant

The early prototypes settled this. Writing straight into one typed column for each column id and
storage class ran at 699,000 rows a core-second against 290,000 for Variant, and summed a field in
16 ms against 1,252. Five outside engines read the flat layout and one read Variant. We didn't
measure it again.

## Fresh files aren't shredded at all

The plan was to shred busy tables at ingest and put only quiet ones in the residual. That needs a
put for each busy table and shard in every round, and all of those files are rewritten 15 seconds
later anyway. So a round writes one file for each shard, with every row as the bytes that the edge
sent, under LZ4. The first compaction does the only shredding. The price is that a query at the
newest snapshot decodes up to 24 such files a shard, row by row.

## What a shredded row has to remember

| Distinction | How |
| --- | --- |
| NULL, or older than the column | The database's version is in the envelope. It is constant over long stretches and costs nothing |
| Invalid UTF-8 | The typed column has the lossy text, so outside engines can read it. The residual has the bytes |
| Order within a record | `_sequence`. A key can change twice in one transaction |
| The database's name | In every row, because Iceberg readers can't join to a side table. Under 0.1 byte a row in the runs measured below |

Own tables stay in the residual for good. Their ids mean something different in each database, and
nobody queries them across databases.

## Encodings

Three million of the benchmark's writes on 1,000 databases in one shard, with the `history` example
patched to print column sizes. "Merged" is a run with about four images of each key.

| Values | Merged, B a row | Base, B a row | Compaction, µs a write |
| --- | --- | --- | --- |
| Plain, zstd 1 | 57.4 | 123.3 | 8.7 |
| **Delta integers, delta-length text, zstd 1** | **56.4** | **117.0** | **8.1** |
| Byte-stream split numbers, prefix-coded text | 60.0 | 121.0 | 8.3 |
| The same in pages of 1,024 rows, not 4,096 | 62.7 | 125.8 | 9.0 |
| Small dictionaries, zstd 3 | 55.2 | 113.1 | 10.7 |

We expected prefix coding to win, since an update repeats most fields of the row before it. It
didn't: zstd already finds those repeats, and splitting the bytes of doubles hid them. zstd 3 saves
3% for a third more CPU, which the budget doesn't have. Smaller pages cut the CPU of reading one
workspace from 5.7 to 3.6 ms, but that is a small part of its wait, and they cost 4% more bytes.

Of the 56.4 bytes, 22 are the note that half of all updates rewrite, 19 the other two long texts
and 7.6 the envelope. The commit time alone is 3.6, and the log spends 2.8 on it again. Encodings can't do
much more. What matters is how many images of a key share a run, which is [compaction's](compaction.md) job.

## A surprise in the profile

Half the time of the first model test was in `ZSTD_initCCtx` and `ZSTD_initDCtx`. Each runs `cpuid`,
which traps in a virtual machine, and the Parquet library makes both for every column chunk that it
opens. So the envelope's 14 columns use LZ4, and only values use zstd. Building zstd with
`-DDYNAMIC_BMI2=0` would remove the rest. We haven't tried that.

## A wrong answer that the model test found

Iceberg 2 has no defaults, so compaction writes a column's added default into older rows. Each run
recorded the version up to which that was done, and readers then skipped the work. But a job knows
only the columns of the newest version. If a column was added and dropped again before the job ran,
the run claimed a default that it didn't hold, and a read of the moment between showed NULL. Seed 13
found it. A run now lists the columns that it filled, and the oldest version among its rows.
