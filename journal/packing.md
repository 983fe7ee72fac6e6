# Packing settled changes

## The problem

80 TB for 18 months allows 56 bytes a change. The lake stored 100 to 126. `--example history` now
prints where they go. For 10 million of the benchmark's writes in 5,000 databases:

| Part | Bytes a row | Of which the three long texts | Bytes a change |
| --- | --- | --- | --- |
| Changes before the newest base | 74 | 56 | 65 |
| Changes since | 112 | 90 | 12 |
| The base | 117 | 97 | 25 |
| The log | 3.4 | | 3 |

The total swings by a fifth from one base to the next, so earlier figures depended on when a run happened
to stop. Figures here are means over a run's second half, unless they are broken down.

## The floor

The benchmark's words come from a known distribution: 11.7 bits each, for 6.8 characters.

| | Entropy |
| --- | --- |
| An insert | 54 B: 44.5 of text, 6.5 of numbers, 2.6 for its database, table and time |
| An update | 14 B: a new note in a little over half of them, a number, and which row it was and when |
| A change, with 24% inserts | **23 B** |
| One copy of the live rows | 11 B a change more |

zstd 1 spent 0.47 bytes on a character that holds 0.22. And an update paid about 90 bytes for text
that it hadn't changed, unless the row's earlier image was in the same run.

## What we tried

Outside engines must read the files, but only those of the newest base and after. That leaves four
fifths of all changes free to take any form. Each row is one run of 10 million writes at 2,000 a second.

| Settled changes | Base and later runs | With bases | Without | Compaction |
| --- | --- | --- | --- | --- |
| Plain, zstd 1 | zstd 1 | 103.9 | 78.0 | See below |
| **Packed, zstd 1** | **zstd 1** | **77.0** | **51.1** | **9.0 µs** |
| Packed, zstd 3 | zstd 7 if they took ten minutes to gather | 73.9 | 50.6 | 12.7 µs |
| Packed, zstd 9 | zstd 12, likewise | 73.4 | 50.4 | 17.8 µs |

We expected higher levels to do most of the work. They take a base from 117 bytes to 105 and then stop:
short words drawn at random give zstd little to match. Three bytes weren't worth 3.7 µs a write.

A packed file does two things, and is half the size (38.6 bytes a row):

- **A value that repeats the row before is left out.** Each column is wrapped in a struct whose null
  means "the same", which Parquet stores in about a bit and which works for every type. Unpacking is one
  `take`, inside the file reader, so scans, picks and merges don't know of it.
- **Text is numbered words**, with one list for each file. That comes to 0.25 bytes a character.

The benchmark's text is nothing but words, so we checked the second on text that we hadn't made. Both
sides are zstd 1 in blocks of 512 KiB, and the words' list is counted:

| Text | As it is | As words |
| --- | --- | --- |
| 5.2 MB of English, from the comments of Rust libraries | 2.12 MB | 1.70 MB |
| The same, cut short inside JSON | 1.94 MB | 1.74 MB |
| UUIDs | 3.69 MB | 3.86 MB |

So real prose gains a fifth to a quarter, where the benchmark's gains almost half. Leaving out repeats
doesn't depend on the text.

## When a run may be packed

Iceberg shows the newest snapshot that every shard has shredded, which can be two minutes behind a
table's newest base. The base before used to be thinned at once, and readers were then handed the table's
whole history with nearly all of it deleted. Now a base stays until the next is shown, and only runs
behind a shown base are packed. It also keeps the work away from fresh data.

Merging is what lets images of a key meet. The largest settled run is rewritten when the others reach
half its size, which in a growing table is at every second base.

That would have been of no use in an old lake. Runs could span only a sixteenth of the retention, so that
they could expire whole, and in a sixteenth of the benchmark's history almost no row changes twice. A
settled run may now span half of it, and its start is cut off each time that a sixteenth has expired.
In the policy's simulation, over twice the retention, a change is rewritten 8.7 times after shredding
where it was 5.0. Runs were later [cut to a week](aged-lake.md#cutting-history-by-time), which gives some of this up.

## The result

Old and new ran side by side three times, at the size above. The bytes were the same each time: 103.9 and
77.4 with bases, 78.0 and 51.3 without. Compaction took 9.3, 9.3 and 8.9 µs a write before, and 10.6, 10.3
and 10.1 after, on a machine at two to four times its cores. So packing costs **1.2 µs a write**.

At the full size of `--databases 100000 --changes 200000000`, with 10 million first rows, 8 shards and
30,000 writes a second. It is one run, with the store in memory, and every read was checked.

| | After 20 million writes | After 200 million |
| --- | --- | --- |
| Bytes a change, with bases | 107 | **77** (71 to 87) |
| Without | 90 | **51** (41 to 59) |
| At the end: settled changes, those since, bases, the log | 40, 12, 52, 3 | 32, 19, 24, 3.5 |
| Files | 283 | 593 |
| Bytes put for a write | 667, or 6.2 times what stays | 682, or 8.7 times |
| Puts and gets a second | 21 and 52 | 21 and 51: $326 a month at S3's prices |
| Ingest and compaction | 3.5 and 9.5 µs a write | 3.5 and 10.2 |
| A commit of 100 writes: CPU, and `head` | 2.2 ms, 6.2 KB | 2.4 ms, 6.1 KB |
| A workspace at a random moment, cold, p50 and p99 | 128 and 136 ms | 130 and 169 ms |
| Its rows from the lake again, p50 and p99 | 5 and 17 ms | 6 and 27 ms |

The reads are the lake's part, with 20 ms for each request. Support's second read skips it, having a copy.

With `--aged`, where the history fills the retention and so can't be one run, 10 million writes came to
80.6 bytes with bases and 54.6 without.

## What is left

The target is met without bases, and **missed with them**. The rest is the price of files that DuckDB and
PyIceberg can read: a base at 117 bytes a row, and the changes since at over 100.

| Idea | Would save, on paper | Why not |
| --- | --- | --- |
| Leave out of a settled run what its base has too | 16 B | Files would depend on each other, and analysts read row groups one by one |
| Pack the base and later runs as well | 17 B | Outside engines would need a copy of the live rows |
| Derive time and snapshot from the log, by LSN | 5 B | Every read of the past filters on them |
| Merge at every base | 2 B | Two more rewrites of every change |
| Thin old bases further | Nothing | A growing table already keeps only its newest |
