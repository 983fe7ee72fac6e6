# Scans with many workspaces and many analysts

## The problem

A test of 20,000 workspaces found four faults. A count by status cost 12 times DuckDB's CPU. A join within workspaces cost eight times as much for each row once its tables had passed about 12 million
rows. Twenty joins at once ran again as sorts on one core. And a throttled store failed queries.

## The result

`tests/analysts/scans.py` has the real app's 127 tables, 20,000 workspaces, 2 million jobs, and 300 updates a second. Every answer equalled DuckDB's. These are seconds of CPU, and in brackets how many times
DuckDB's on a plain copy of the live rows. 0.4.1 is a release build, and the other is the `quick` profile with analytics optimised. The machine's load was 80 to 150 on 32 cores, and the runs were not alternated.

| Query | 0.4.1, one run | Now, two runs | Aim |
| --- | --- | --- | --- |
| Count by status, at a new snapshot | 0.195 (8.0) | 0.050 (1.7), 0.055 (2.0) | 2 |
| Top workspaces | 0.230 (6.1) | 0.079 (1.4), 0.076 (1.6) | 2 |
| Join of three | 1.46 (0.9) | 1.32 (0.7), 1.30 (0.7) | 0.7 |
| Count by status, the node's first | 0.26 | 0.14, 0.26 | |
| Count by status, at a past time | 0.79 (33) | 0.81 (27), 0.72 (27) | **5, missed** |
| Top workspaces | 0.76 (24) | 0.76 (16), 0.77 (15) | **5, missed** |
| Join of three | 2.61 (1.8) | 2.72 (1.5), 2.61 (1.5) | |
| Twenty joins at once, against the sum of their times alone | One passed the client's 90 s | 0.46, 0.44, with a lag of at most 1.4 s | 1.3 |

DuckDB's own times were up to half longer in the later runs, so go by our seconds: the counts gained three to four times, the join a tenth, and the past nothing. The join was not measured at 50 million rows.

The cases in `tests/cases/analysts` each isolate one change. "Before" is from the test that found them.

| Case | Its ratio | Before | Now | The change |
| --- | --- | --- | --- | --- |
| `slow_lone_join` | CPU a row at 8 million rows, to that at 1.5 | 6.2 | 1.11 | Steps |
| `slow_joins_that_crowd` | CPU of 16 joins together, to that in turn | 6.3 | 1.00 | Steps and admission |
| `slow_history_of_writes` | CPU with six added defaults, to that with none | 16 | 1.24 | The lake is told the wanted causes |
| `slow_query_of_a_quiet_table` | CPU beside full tables, to that beside empty ones | 6.3 | 1.36 | A table's rows are cached apart |

We didn't measure the cached rowids and the tallies apart from each other.

## Joins

| Option | Verdict |
| --- | --- |
| Smaller slices, sized by the query's memory | Each slice picks again, opens every small file, and decodes the row groups that straddle its ends. Those grow with the runs. It remains for joins of computed rows |
| **Steps** | A core picks a large slice once, and reads each table's row groups in order of their first database. The join's plan runs for about 48,000 rows at a time, and what is left of a row group waits for the next step |

A step's ends come from the row groups' bounds, so no rows are read to find them. A large database is one step, and its side of the join that isn't held still streams.

Admission goes by a guess at what the joins hold. A wrong guess must not refuse a query, so the first in line starts anyway once the memory is in fact free, or after 30 s.

## Picks

We had planned to go on from the last pick, as Iceberg does. That reads the keys of each changed database again, and under steady updates every row group has such a database. So it would have saved little.

Instead each row group's keys are cached, as a byte for each row and a word for each 64 rowids. A pick at any snapshot is then a pass over those, and decodes only the files that are new. It needs no earlier pick.

## Counts

Dictionaries through the whole plan would have changed the types that every function of the dialect sees. So a plain count gets a tally instead: each distinct row of a row group once, with how often it was picked.
The row group's dictionary is cached, with two bytes for each row. Other totals, such as sums, read rows as before.

## Quiet tables

| Option | Verdict |
| --- | --- |
| A row group for each table | A layer's footer would have 1,900 columns' metadata. Not built |
| Pack only tables of like size together | We reckoned on two or three times the puts of layers, which every write would pay for. Not built |
| **Cache the table's rows of each mixed file** | The first query still decodes its neighbours, once for each file |

## The past

A past time lies inside a packed run. Its keys depend on the time, so they aren't cached, and its words are spelled out before they are counted. The profile is flat: copying has 7%, zstd 6%, and spelling
out 9%. Caching each row's time would help a second moment in the same run, but not the first. That needs bases that are closer together, or states kept as a dictionary in packed files. Both cost every write.

## The cache on disk, and throttling

The cache's files have no names, so that no erased row can outlast the process or come back with a folder. The price is that a restart empties it. It has a unit test, and has not been timed.

Under the mock's limit of 300 gets a second, 16 cold queries at once used to fail. They now all end in 3.5 s, with 431 refusals among 1,472 gets.

## Bytes that are put

A write still puts several times the bytes that it keeps. Fresh files, layers and merges each write it again, and we found nothing to spare that costs no CPU. Shredding [no longer gets](spares.md) what its own node has put.
