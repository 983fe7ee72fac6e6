# The order of joins, and TPC-H

DataFusion joins tables in the order in which they are written, and only swaps a join's two sides. Our scans already
told it their row counts, but after the first join it had no estimate. At TPC-H's scale 1, one count over five tables took
from 0.7 to 3.5 s of CPU in four orders of its `FROM`. It now takes from 0.29 to 0.37 s.

## Where to choose

| Option | Verdict |
| --- | --- |
| In the logical plan | Row counts come from manifests, so the rule would have to wait for the store. The side to build and the kind of shuffle are chosen later, and would need a second estimate |
| Sample each table while planning | It would give true shares for conditions, but files are sorted by database, so a row group is no sample of distinct keys. Not tried |
| Keep statistics of columns in the manifests | A new stored format, and work for every compaction. Not tried |
| **In the physical plan, from row counts alone** | Each scan has its count by then. Chosen |

The rule takes a tree of inner joins apart, and then keeps joining the pair that should give the fewest rows. Keys that
are equal through a third table can join directly. A key is taken to have as many values as the smallest table that has it
has rows. That is wrong for `_db` alone, which gets the square root.

Our first version chose by size alone, and an existing test showed it giving up a join on `_db` for a smaller one that
crosses nodes. Joins on `_db` now come first.

Row counts change with compaction, so the plan at one snapshot can change. That is harmless unless a condition can fail:
`a.n / b.n > 1` may meet a zero in one order and not in another. Such a join isn't moved. Nor are outer joins.

Until fresh files are shredded, a minute or two, each table in one counts all of its rows. So the tables of an app that
was just loaded all seem alike.

## The three worst queries

They were 18, 21 and 17, by CPU and by the clock.

| Cause | Queries | Change |
| --- | --- | --- |
| An `IN` that keeps very few orders was tested after all the joins | 18 | It moves down to the table that it is about |
| An average was computed for 200,000 parts, and about 200 were wanted | 17 | The few parts are read twice, and only their rows are grouped |
| Large tables were shuffled to meet a few rows | 21, 7, 3 | The small side is built once and shared |
| zstd took 15% of all samples, much of it on dates and flags | All | Dictionaries of up to 48 KiB for text and 4 KiB for reals |
| Reading dates from text took about a tenth | Most | No string parsing for digits, and a cheaper calendar |

We expected the order of joins to be most of the gap. It wasn't: queries 6, 12 and 15 have one join or none, and were among the
worst against DuckDB. An earlier try of 8 KiB dictionaries ([scans](scans.md)) gained little. Seven years of dates need 35 KiB.
With dictionaries, the files that Iceberg shows went from 301 to 260 MB. Tables of unique text grew, by 0.4% for
`customer` and 9% for the small `supplier`. The cost to compaction, and to reading one database's past, was not measured.

## Figures

`tests/analysts/tpc.py PROGRAM FOLDER tpch 1`, with one lake node on 8 cores. DuckDB 1.5.5 read Parquet files with its
own dates and decimals. These are seconds of CPU, each the median of three warm runs.

| Query | Before | After | DuckDB |
| --- | --- | --- | --- |
| 1 | 1.70 | 1.30 | 0.68 |
| 2 | 0.19 | 0.12 | 0.14 |
| 3 | 1.35 | 0.79 | 0.41 |
| 4 | 1.08 | 0.51 | 0.32 |
| 5 | 0.85 | 0.48 | 0.43 |
| 6 | 0.72 | 0.43 | 0.18 |
| 7 | 1.66 | 0.73 | 0.46 |
| 8 | 0.76 | 0.54 | 0.48 |
| 9 | 0.98 | 0.78 | 0.94 |
| 10 | 0.98 | 0.70 | 0.48 |
| 11 | 0.14 | 0.13 | 0.10 |
| 12 | 1.21 | 0.65 | 0.32 |
| 13 | 0.39 | 0.54 | 0.74 |
| 14 | 0.95 | 0.46 | 0.26 |
| 15 | 1.49 | 1.01 | 0.23 |
| 16 | 0.25 | 0.17 | 0.18 |
| 17 | 1.84 | 0.63 | 0.41 |
| 18 | 3.10 | 1.21 | 0.73 |
| 19 | 1.16 | 0.52 | 0.39 |
| 20 | 1.32 | 0.73 | 0.37 |
| 21 | 2.44 | 1.26 | 1.38 |
| 22 | 0.12 | 0.09 | 0.18 |
| All | 24.68 | 13.78 | 9.80 |

That is 2.35 times DuckDB's CPU before, by its 10.5 s in that run, and 1.41 times after. The machine was shared, with a load of
about 75 to 120 on 32 cores, so times by the clock mean little: they were 2.9 and 2.0 times DuckDB's. The figure of 3.3 that
users reported was by the clock on another machine, and can't be compared.

## What is left

- Query 15 computes its `WITH` twice, and query 20 groups beneath an outer join.
- A scan decodes every column before any condition is applied, and no join passes its keys down to a scan.
- Setting up zstd for each column of each row group is 8% of the samples on a virtual machine.
- Spreading has a fixed cost. TPC-DS at scale 0.05 took about twice the CPU on two lake nodes as on one.
