# Figures that were not measured again for 0.5.0

The manual's page on performance had these until 0.5.0, and [now has](../docs/performance.md) only what users need. Most are of 0.3.0. One marked † is of 0.2.0, one marked ‡ is from an early
build of 0.3.0, and "this version" is a build between 0.4.1 and 0.5.0. The large machine is a virtual AMD EPYC with 32 cores and 128 GB, and the small one has 8 cores and 32 GB.

## Three tables

With `--traffic plain` there are three regions of three edges and 100,000 databases of about 100 rows, with no TLS, tokens
or keys. The generator shares the servers' cores.

Each system ran for 240 s on a large machine's disk, at the highest rate found to keep the limits.

| System | Writes a second | Write median and p99 | Read median and p99 | The worst second's p99 | Writes for each core-second |
| --- | --- | --- | --- | --- | --- |
| Tidewater | 11,226 | 4.2 and 8.3 ms | 2.3 and 5.5 ms | 34 ms | 1,722 |
| PostgreSQL 18.6 | 8,050 | 2.9 and 7.5 ms | 0.4 and 2.2 ms | 120 ms | 777 |

So Tidewater does about 2.2 times as much for each core, where the target is four times, and PostgreSQL answers sooner.
The ratio is approximate, because the two runs were on different machines of the same kind. PostgreSQL's search broke the
limit at 11,815, 10,397 and 9,149 writes a second, and its next step was run separately with `--rate 8051`. Tidewater broke
the limit at 12,754, with a p99 of 25 ms. `--traffic orm` has not been measured against PostgreSQL.

Before 0.5.0, a full edge [read its clients every 2 ms](pacing.md) to save CPU, which is why a write's median is about 4 ms here.
The version that was measured does [a fifth fewer writes for each core](real-app-benchmark.md) than 0.3.1 with
`--databases 30000 --rate 8000 --seconds 15`, and answers no sooner there.

| With `--traffic plain --regions 1` | Machine | Figure |
| --- | --- | --- |
| `--databases 9000 --seconds 15 --edge-threads 1 --rate 6000` | Large | A write p99 of 7.2 ms, and 2,468 writes for each core-second |
| `--databases 1 --reads 0 --rate 5000` ‡ | Small | One database keeps up, with a median of 2.3 ms and a p99 of 12 ms |
| `--databases 33000 --reads 0` † | Small | 32,000 to 35,000 writes a second, or about 12,000 for each core-second |

## Other requests

`tidewater bench --paths --against postgres` times other kinds of request, with eight clients that each wait for their
reply. A cell has the median in milliseconds, and then the servers' CPU in microseconds. The first table is from the large
machine, against PostgreSQL 18.6.

| Operation | HTTP | WebSocket | HTTPS with a token | PostgreSQL |
| --- | --- | --- | --- | --- |
| Read 100 rows | 0.71, 326 | 0.73, 332 | 0.88, 389 | 0.31, 266 |
| Read 10,000 rows | 22, 17,900 | 22, 17,200 | 26, 20,400 | 15, 16,700 |
| An interactive transaction of 100 statements | 52, 15,200 | 53, 15,700 | 63, 17,400 | 22, 13,700 |

The second is from the small machine, against PostgreSQL 15. ‡

| Operation | HTTP | WebSocket | HTTPS with a token | PostgreSQL |
| --- | --- | --- | --- | --- |
| Read a row | 0.29, 98 | 0.30, 102 | 0.32, 110 | 0.04, 33 |
| Write a row | 1.3, 532 | 1.1, 412 | 0.99, 389 | 1.7, 726 |
| An interactive transaction of 2 statements | 2.6, 1,020 | 2.6, 1,040 | 3.2, 1,240 | 2.0, 875 |
| A batch of 10 rows | 1.6, 789 | 1.9, 930 | 2.0, 893 | 2.5, 1,210 |
| A batch of 1,000 rows | 57, 50,700 | 68, 60,400 | 43, 43,300 | 56, 46,600 |
| The first read of a cold database of 100 rows | | | 0.85, 650 | |
| Connect | | | 2.9, 578 | |
| Create a database, and write to it | | | 8.7, 4,470 | |
| Create 1,000 databases | | | 140, 72,900 | |

PostgreSQL is well ahead on lone reads. It also answers large results and long interactive transactions sooner, for a little less CPU.

`tidewater bench --listeners 20000` opens that many [streams](../docs/live.md) at one edge, on as many databases, and writes 1,000 times a second. In this
version, on the large machine while it was busy, an event followed its write's reply by 0.2 ms, with a p99 of 3.2 to 7.1 ms. Each
listener took 21 KB, and all of them together 0.01 cores while idle. With 10,000 listeners and `--databases 1 --rate 5`, the p99 was 155 ms.

## Failures and floods

`tidewater bench --scenario NAME --rate N` plays one event under load, and checks every answer. `--help` lists the events. With
`--traffic app`, clients repeat requests as the npm package does, and no release is shipped. Other traffic follows `/ready`, as
a balancer would. These figures are of plain traffic on the large machine, with `--regions 1 --databases 9000 --rate 12000`,
where the usual p99 is 6 to 7 ms. Those marked ‡ are from the small machine with `--rate 2500`.

| Scenario | What happens | Figures |
| --- | --- | --- |
| `kill` | An edge is killed | Its databases' writes resume in 0.23 s, and the two survivors share them evenly. 3,259 requests fail. The worst second's p99 is 1.2 s, and 250 ms for the other databases |
| `return` | A killed edge starts again | It is ready in 1.5 s, and no request fails. The p99 is 59 ms while it is down. As it returns, the worst second's is 420 ms |
| `restart` ‡ | Each edge is stopped and started in turn | No request fails. The worst second's p99 is 18 to 26 ms |
| `hot-workspace` | One database is offered ten times what it can take | While edges still held back a busy database's requests, it was served 29,000 requests a second. The other databases' p99 went from 5.9 to 7.2 ms |

These are single runs of the real app on a busy machine, with one loop on each edge. The first three had 1,000 writes a second, where the usual p99 was 3 to 9 ms, and no request failed.

| Scenario | What happens | Figures |
| --- | --- | --- |
| `slow` | An edge runs for only 20 ms in every 150 | It hands over in 2.5 s, and its databases wait up to 2.9 s until then. After 3 s, the worst second's p99 is 11 ms |
| `silent` | An edge stops, and its connections stay open | Its databases' requests wait up to 0.75 s. After 3 s, the worst second's p99 is 27 ms |
| `flap` | An edge stalls for one second in every three | Its databases' requests wait up to 0.73 s in each of the first two stalls, and no later one is felt |
| [`overload`](overload.md#refusing-after-all), with `--rate 2500` | The region is offered 52,000 requests a second, or three times that rate | It serves 24,000 a second. The lighter half of the workspaces are all served, with a p99 of 45 ms. Two seconds after the end, the p99 is 5.6 ms again |

| Other events | Figures |
| --- | --- |
| [`late-return`](catching-up.md), with `--traffic app --databases 600 --rate 500 --seconds 24 --absence 20` on a busy machine | Two runs copied 184 and 246 MB, and the edge was a full member in 3.8 and 4.5 s. The scenario now has the edge make two checkpoints before it is killed, and then 35 MB are copied where 37 changed |
| `rebuild`, likewise | 541 MB are copied at 575 MB/s, and the edge is a full member in 3.2 s |
| [A leader is silently cut off](failover.md) † | Writes resume within 0.7 s, and reads within 1.2 s |
| [The store is cut off for 10 minutes](stalls.md#catching-up) † | Lag is back to 2 s within 24 s of its return |
| [A region is evacuated](evacuation.md), with `--databases 15000 --rows 20 --rate 3000 --evacuate`, on the large machine | 5,000 homes of about 325 KB move in 14 s, and no request fails. The p99 of those that stay rises from 4.6 to 21 ms |
| A lost region is recovered, with `cargo run --release --example lost_region`, on the small machine ‡ | 32,000 small databases come back in a minute |

## Databases and schemas

Each link gives the method and the machine.

| What | Figure |
| --- | --- |
| [An idle database's memory](packs.md) ‡ | 343 bytes when each 64 KiB of data took 48 of them. It now takes 96 |
| [An empty workspace](cold-pages.md) of 120 tables, by `cargo test --workspace --test scenarios cold_data -- --nocapture` | 0.6 KB on each replica, beside one shared image for each group and version |
| What a cold row and a cold page of 30 rows read, by the same command. It counts a simulated device's blocks of 4 KiB | 8 and 177 KB |
| The packs of the same rows after 78 releases, by the same command with `--ignored` | 1.5 times as large |
| [An `Idempotency-Key`](cheap-keys.md), with a full window of 3 million in the database | 5 µs in the engine, and 220 bytes of log and of disk with a short reply |
| [Restarting an edge](packs.md) that has 100,000 databases and little log to replay ‡ | 0.6 s |
| [Moving a 2 GB database](moves.md) that takes 500 writes a second † | Its requests pause for 0.6 s |
| [The sweep](dormant-databases.md#figures), by `tidewater bench --sweep 1000 --releases 40` on a busy machine | At most 2 releases behind, on 0.22 cores. With `--dormant`, 0.12 cores, and a first request takes 4.4 ms at the median and 399 at most |
| [A fork](forks-as-pages.md#figures) of 311 MB, by `tidewater bench --fork 300` on a busy machine | 12 s |
| [Publishing a version](publishing.md) to 120 groups in 40 regions † | 0.6 s, or 1.1 s for an app's first |
| [The p99 during a release](releases.md) † | 0.9 to 1.8 times the usual |
| [An upgrade among 120 tables](releases-under-load.md) by a column, an index, a table or a small backfill, with `cargo run --release -p tidewater-engine --example wide`, once on a busy machine | 0.06 to 0.3 ms of the engine's CPU, or 1.1 to 1.2 ms beside an own table. It changes up to 2.3 KB |
| A read beside an own table, in the same run | 24 µs in the engine, as for any other. A database's first takes 0.5 ms |
| Waking after 78 such releases, in the same run | 179 ms of CPU |
| [A migration that rewrites 1 GB](large-upgrades.md) † | That database's writers wait for 39 to 120 s |

`tidewater bench --versions N` publishes that many versions of one app, and keeps eight of them live. The app has 127 tables, or with
`--traffic plain` a few. These are single runs on the large machine while it was overloaded. CPU is that of all nodes together, idle work included.
The [journal](versions-as-changes.md) goes on to version 20,000.

| What | 127 tables, version 200 | Plain, version 200 | Plain, version 2,000 |
| --- | --- | --- | --- |
| The CPU of a release | 157 ms | 27 ms | 20 ms |
| The CPU of one create by itself | 7.9 ms | 7.3 ms | 4.7 ms |
| What a version stores, with its share of checkpoints | 3.2 KB | 0.3 KB | 0.5 KB |
| The gets of a cold read of the past, with any that the lake makes meanwhile | 1 | 5 | 5 |
| The first write after sleeping through 52 releases that change no rows | 55 ms | 17 ms | 3 ms |
| The CPU of one edge's restart | 0.11 s | 0.09 s | 0.27 s |

## The past

These reads are cold, with 20 ms added to each store request. They ran on the large machine, and a time is the slowest of
10 reads. The two rows marked "busy" are from a machine that had other work, with the folders in memory.

| What | Command | Figure |
| --- | --- | --- |
| A row by its integer key, in a database of 550 MB | `tidewater bench --past 500 --seed 1 --questions 10` | 0.11 s |
| A table's first page | | 0.17 s |
| A row by a text key | | 0.31 s |
| A filter on an indexed column | | 0.27 s, or 0.45 s if the rows are scattered |
| A scan of the whole table, once | | 13 s |
| [Reads at 5.6 GB](large-pasts.md), as the slowest of 5 (busy) | `tidewater bench --past 5000 --seed 1 --questions 5` | 0.2 s by integer key, 0.5 s for a page, 1.1 s by text key, and 2.4 to 2.6 s for a filter |
| Restoring 200,000 deleted rows of 2 million | `tidewater bench --restore 200000` | 4.8 s, or 5.1 s with `--only-deleted`, after a preview of 3.1 s. Writers wait up to 1.4 s |
| [Restoring a million rows](restores.md) (busy) | `tidewater bench --restore 1000000` | 27 to 29 s. Writers wait 19 s |
| [A small database's first read](past-reads.md), among 3,000, from another region † | | A p99 of 0.6 to 0.7 s |

## The lake

Before analysts had declared types, TPC-H's 22 queries at scale 1 took 2.4 s in all, with one lake node on 8 cores of the large machine and its files in memory.
That is 1.45 times as long as DuckDB 1.5.5 takes on Parquet files, and 1.54 times its CPU. Each query's time is the median
of three warm runs, and every answer is checked against DuckDB's.

```sh
tests/analysts/install
taskset -c 0-7 tests/analysts/.venv/bin/python tests/analysts/tpc.py target/release/tidewater /dev/shm/tpch tpch 1
```

The table's figures are 0.2.0's, and each link gives the method and the machine. In [a smaller comparison](large-pasts.md)
on a busy machine, 0.3.0 stored 3% more for each change than 0.2.0, and used 29% more of the lake's CPU for each write.

| What | Figure † |
| --- | --- |
| [Stored bytes for each change](packing.md), at 210 million changes | 77, or 51 without bases |
| [Ingest and compaction](lake-scale.md) | 14 µs of CPU for each write |
| [Store requests](ingest-on-s3.md) at 1,000 changes a second, with 100 tables, 64 shards and two nodes. One run of `tests/cases/measure_ingest.py --seconds 70`, with a test build on a busy machine | 14 puts and 124 gets a second, and 162 files at the end |
| Lag in that run, where the store has S3's delays, and 0.5% of its requests straggle and as many fail | A median of 1.8 s, and a p99 of 2.9 |
| The same with `--percent 5` | A median of 2.1 s, and a p99 of 3.3 |
| [Lag with 500 writers](commit.md) | A p99 of 1.6 to 2.4 s |
| [Queries across databases](scans.md), over 200 million changes | 3.3 times as fast as DuckDB picking the latest rows. DuckDB on a plain copy of the live rows is 3 to 30 times as fast as Tidewater |
| [Four lake nodes against one](spreading-queries.md) | 3.2 times as fast when cold, and 2.5 times when warm |
| [A million tiny files](compaction.md), under readers | Compacted to 384 in 95 s |

A restart during a long job loses only its running steps, of about 10 million rows each, and the shards double in one commit while the lake serves.
`cargo test --workspace --test lake -- long_jobs reshard` checks both on small lakes. Neither has been timed at full size.

### Many workspaces and analysts

These are two runs of this version on a busy machine, with the real app's tables, 20,000 workspaces, 2 million jobs and 300 updates a second. Every answer is checked against DuckDB's, which has
a plain Parquet copy of the live rows. [The journal](scans-at-scale.md) has the design.

```sh
tests/analysts/.venv/bin/python tests/analysts/scans.py
```

| CPU, against DuckDB's | Asked again at a new snapshot | At a past time |
| --- | --- | --- |
| A count by status | 1.7 to 2.0 times | 27 times |
| The top workspaces | 1.4 to 1.6 times | 15 to 16 times |
| A join of three tables within workspaces | 0.7 times | 1.5 times |

Twenty such joins at once all ended within half the sum of their times alone, and the lag stayed within 1.4 s.

### Reading part of the lake

These are single runs of a test build on a busy machine, and [the journal](reading-less.md) has the design. Reads are cold.
A case's name follows `tests/cases/run.py --verbose`. The script gives the store S3's delays, with no stragglers.

| What | Command | Figure |
| --- | --- | --- |
| Some of 2,500 workspaces, where a full scan takes 632 gets of 25 MB | `slow_query_for_a_few` | 30 gets of 1.3 MB for nine names, 105 of 4.4 MB for 50, and 6 of 0.2 MB for one `_db_id` |
| An old 3% of 5 million changes, where all take 556 gets of 5.1 MB | `slow_history_of_a_slice` | 50 gets of 0.4 MB |
| `n = 150000` among 200,000 rows that were written in order of `n` | `slow_filter_on_a_column` | 24,000 rows are scanned |
| Bases written for `ADD COLUMN … DEFAULT` | `slow_added_default` | None |
| A past moment of a workspace with 120 tables of 20 rows | `python3 tests/analysts/lake_reads.py` | 0.3 s to export it, 0.2 s to diff it, 0.3 s to preview a restore and 0.4 s to restore it. A fork takes 1.5 s, as it waits for the lake to take its rows |
| Loading an Iceberg table of a million rows on 64 shards, under light writes | | 0.8 s for a node's first load, and 0.7 s for a later snapshot. The rows are at most 33 s old |

### An aged lake

Each command follows `cargo run --release -p tidewater-lake --example aged --`. These are single runs on a busy machine, and
[the journal](aged-lake.md) has the method.

`full` is 18 months of 30,000 changes a second, with 64 shards and 100 tables. Its manifests and stamps are real, but nearly all of its 3 million
files are **only names**. Those that are read are real, though smaller than they would be. One node has every shard, and the store has S3's delays.
One request in 200 straggles, and as many fail. `small` and `young` have only real files.

| What | Command | Figure |
| --- | --- | --- |
| From a node's start to a commit in every shard | `full` | 2.4 to 5.2 s, and 1.5 GiB of the 5 GB that it [should have](../docs/lake.md#memory) |
| A commit of 700 writes | | 27 to 37 ms of CPU, and a `head` of 180 KB. Each shredding puts a manifest of 53 KB |
| A workspace's row at a past time, cold, without SQLite's part | | A median of 300 ms, and a p99 of 436 |
| Finding a past time's snapshot, cold | | A p99 of 239 ms |
| What 1,000 [erasures](../docs/erasing.md) a day rewrite of its 134 TB, by the model of sizes | `erasures` | 25 TB a day if they have a week, 7 if 30 days, and 102 if one day |
| Stored bytes for each change after 18 months | `small --databases 16` | 90, of which 21 are the base. The target of 56 is [missed](aged-lake.md#why-56-bytes-are-out-of-reach) |
| Reading one old day's changes | | Its week's run, or the two that it straddles: 0.95 average weeks' bytes, and 2.05 at most |
| Seven minutes of 1,000 changes a second in 100 tables on 64 shards | `young --short-rows` | 198 files, 12 puts a second, and 55 bytes a change |
| The same in 3 tables on 8 shards | With `--tables 3 --shards 8` | 113 files, and 50 bytes a change |
