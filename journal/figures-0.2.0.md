# The runs behind 0.2.0's figures

Figures are measured unless they are marked as extrapolated. They come from virtual machines on shared
hosts, where one binary's figure varies by a fifth from hour to hour.

| Machine | Processor | Used for |
| --- | --- | --- |
| Large: 32 cores, 128 GB | AMD EPYC family 25 | The default benchmark |
| Small: 8 cores, 32 GB | AMD EPYC family 26, about twice as fast for each core | One region |
| Busy: 32 cores, 128 GB | Family 26, with other work running and storage in memory | Rows marked *busy*, whose waits are pessimistic |

## Throughput on one machine

`tidewater bench` starts three regions of three edges, with lake nodes and a store, and sends small
writes with six reads to each, on an open schedule. It checks every answer and counts the CPU of every
server process, the lake's too. A run counts only if its acknowledgement p99 is within 10 ms, lag is
under 30 s and nothing fails. It searches for the highest rate that counts for 30 s. `--against postgres`
does the same for a tuned PostgreSQL 18.6 with two standbys and logical decoding. The load generator shares
the machine. [The journal](benchmark.md) has the method, and [the baseline](baseline.md)
an earlier commit's figures.

| Run | Tidewater: writes a second | For each core-second | Ack p50, p99 | PostgreSQL: writes a second | For each core-second | Ack p50, p99 | Ratio |
| --- | --- | --- | --- | --- | --- | --- | --- |
| Large machine, defaults, `3291bd5` | 7,333 | 1,104 | 4.4, 8.5 ms | 5,769 | 615 | 3.3, 7.0 ms | 1.80 |
| | 8,919 | 1,277 | 4.4, 9.0 ms | 8,916 | 781 | 2.9, 5.0 ms | 1.64 |
| | 7,509 | 1,168 | 4.3, 6.9 ms | 7,349 | 805 | 2.4, 6.4 ms | 1.45 |
| Busy machine with its disk, defaults, `a029a04`, on 30 cores beside tests on the other two | 3,680 | 989 | 4.2, 6.4 ms | 14,657 | 1,228 | 2.1, 9.3 ms | 0.81 |
| | 13,455 | 1,941 | 4.4, 8.0 ms | 12,450 | 1,041 | 2.3, 8.0 ms | 1.86 |
| | 13,581 | 1,961 | 4.3, 8.4 ms | 13,472 | 1,095 | 2.3, 6.5 ms | 1.79 |
| Small machine A, `--regions 1 --databases 33000`, `3291bd5` | 6,972 | 3,252 | 4.0, 6.5 ms | 8,084 | 1,838 | 1.8, 7.1 ms | 1.77 |
| | 7,488 | 3,277 | 4.0, 7.2 ms | 6,805 | 1,583 | 1.9, 7.3 ms | 2.07 |
| | 7,331 | 3,270 | 4.0, 7.0 ms | 6,237 | 1,481 | 1.9, 6.3 ms | 2.21 |
| The same at `a029a04` | 6,856 | 3,085 | 4.0, 6.7 ms | 6,785 | 1,757 | 1.5, 4.8 ms | 1.76 |
| Small machine B, likewise, `3291bd5` | 9,604 | 3,970 | 3.7, 7.0 ms | 6,779 | 1,729 | 1.5, 4.8 ms | 2.30 |
| | 8,800 | 3,956 | 3.7, 6.5 ms | 8,003 | 2,033 | 1.5, 5.5 ms | 1.95 |
| | 8,823 | 3,839 | 3.7, 6.3 ms | 8,698 | 1,956 | 1.9, 8.8 ms | 1.96 |
| The same at `a029a04` | 8,941 | 3,664 | 3.9, 8.4 ms | 8,744 | 1,954 | 2.0, 9.7 ms | 1.88 |

The target of four times is **missed**, and most runs miss twice too.
[Two fifths of an edge's time](request-cost.md#where-it-stands) is the kernel's, mostly TCP for each
statement's own HTTP exchange. With nine edges, pauses of 20 to 150 ms end the search while they are
still too lightly loaded to batch well. In the worst run, two short trials at 4,000 a second ended it.

A busy edge [works in turns](turns.md), which is why its median is about 4 ms. That starts near
2,000 requests a second on an edge, and only while clients send no more when it answers sooner. Otherwise a
write takes about 1 ms.

Other traffic, on the small machines with `--regions 1`, at `a029a04`:

| With | Writes a second | For each core-second | Ack p50, p99 | Target |
| --- | --- | --- | --- | --- |
| `--databases 33000 --reads 0`, on A and B | 32,030 | 11,866 | 4.4, 8.3 ms | 10,000 a core-second |
| | 34,931 | 12,330 | 4.5, 9.4 ms | |
| `--databases 1 --reads 0 --rate 5000` | 5,021 | 6,248 | 1.3, 2.1 ms | 5,000 a second |
| `--databases 33000 --rate 20000`, over twice what counts there | 14,861 | 4,539 | 266, 2,007 ms | A quick refusal: **missed** |

An overloaded edge keeps its throughput, but the excess waits in its clients' pools, or is dropped there:
[a refusal costs it nearly as much as an answer](front-door.md).

## Other requests

`tidewater bench --paths --against postgres`, once, on the small machine at `a029a04`. Eight clients each wait for their
reply, so little is batched. A cell is the p50 in ms, then the servers' CPU in µs.
[The journal](other-paths.md) has the method.

| Operation | HTTP | WebSocket | HTTPS with a token | PostgreSQL |
| --- | --- | --- | --- | --- |
| Read a row | 0.16, 54 | 0.16, 52 | 0.19, 63 | 0.02, 17 |
| Read 100 rows | 0.42, 168 | 0.43, 167 | 0.48, 198 | 0.10, 89 |
| Read 10,000 rows | 16, 11,700 | 15, 11,300 | 19, 14,100 | 8.6, 6,250 |
| Write a row | 0.61, 221 | 0.65, 238 | 0.61, 226 | 0.90, 327 |
| An interactive transaction of 2 statements | 1.3, 509 | 1.3, 512 | 1.3, 521 | 1.0, 403 |
| Of 100 statements | 27, 6,950 | 23, 6,325 | 25, 7,400 | 6.8, 4,450 |
| A batch of 10 rows | 1.1, 449 | 1.0, 421 | 1.1, 540 | 1.4, 620 |
| Of 1,000 rows | 23, 19,520 | 26, 23,365 | 24, 23,557 | 41, 30,577 |
| Connect | | | 1.4, 270 | |
| Create a database, and write to it | | | 4.1, 1,855 | |
| Create 1,000 | | | 79, 40,417 | |

PostgreSQL is well ahead on lone reads, large results and long interactive transactions. The first request to
a cold database has a p99 of 1.4 to 2.8 ms, against a target of 20.

## Disturbances

On the small machine, with three edges. The load is `tidewater bench` at 5,500 to 6,000 writes a second, about 70%
of what counts there. Every answer was right, and homes and lake passed their audits.

| What | Figure | Target |
| --- | --- | --- |
| [A leader is killed](failover.md) under load, 60 times | Writes resume in 0.3 s at the median, and 0.46 s at worst. Reads wait up to 1.0 s | 1 s for writes |
| It is silently cut off, 60 times | 0.6 s at the median, and 0.66 s at worst. Reads wait up to 1.2 s | 1 s for writes |
| The p99 of other databases meanwhile | 23 to 36 ms | 20 ms: **missed** |
| [The store is cut off for 10 minutes](stalls.md#catching-up) under load, twice | Lag is 2 s within 24 s of its return. Meanwhile a second's p99 is 10 to 66 ms. An edge's memory stays under 1.7 GB | 30 s within 5 minutes |
| [Neighbours' p99](edge-core.md) at 1,000 writes a second, 1.2 ms alone | 1.2 ms beside a runaway query, 1.0 beside an abandoned transaction, 2.4 beside a million-row insert | At most double |

## Databases and schemas

| What | Figure | Target |
| --- | --- | --- |
| [An idle database's memory](page-store.md), *busy* | 296 bytes | 500 |
| Restarting an edge of 100,000 databases, with little log to replay, *busy* | 0.5 s | 5 s |
| An idle node's CPU, over a minute of `tidewater dev` on the small machine | 0.4 to 0.8% of a core | 1% |
| [Moving 2 GB](moves.md) that takes up to 500 writes a second, *busy* | A pause of 601 ms | 2 s |
| [Publishing a version](publishing.md) to 120 groups in 40 regions, *busy* | 0.63 s, and 1.08 s for an app's first | 2 s |
| [The p99 during a release](releases.md), over the usual, *busy* | 0.9 to 1.2 times for a column, 1.6 to 1.8 with an index | At most double |
| Waking after 500 versions, *busy* | 67 ms | 250 ms |
| Memory for each retired version | About 90 bytes on a node | None: **missed** |
| 200 versions in an hour, under 500 writes a second, *busy* | Lag at most 2.6 s; none of 2,432 repeated queries changed | 30 s |
| [A migration that rewrites 1 GB](large-upgrades.md), *busy* | 39 to 120 s, during which that database's writers wait | |

## The lake

All *busy*, with the store in memory. Each link gives the method and the command.

| What | Figure | Target |
| --- | --- | --- |
| [Stored bytes a change](packing.md), at 210 million changes in 100,000 databases | 77, or 51 without bases | 56: **missed with bases** |
| Ingest and compaction | 13.7 µs a write; each stored byte is written 8.7 times | |
| Store requests, with 8 shards | 21 puts and 51 gets a second, or $326 a month at S3's prices | |
| From a tenth of that history to all of it | A commit's CPU grows by 9%, and the lake's part of a cold past read's p99 by 24% | Under 50% |
| [Lag with 500 writers](commit.md) | p99 1.6 to 2.4 s, at most 3.0 s | 5 s |
| [A first read of the past](past-reads.md) over Hrana, among 3,000 databases, with 20 ms for each store request and 60 to 200 ms between regions | p99 596 to 683 ms | 1 s |
| The same read again | One round trip to the lake; with no delay between regions, p99 7 ms | 20 ms: **only near the lake** |
| [Queries across databases](scans.md), 200 million changes, cold | 3.3 times as fast as DuckDB picking the latest rows. DuckDB on a plain copy of the live rows is 3 to 30 times as fast as we are | Twice |
| [Four lake nodes against one](spreading-queries.md) | 3.2 times as fast cold, and 2.5 warm, on idle cores | Three times |
| [A million tiny files](compaction.md), under readers | Down to 384 in 95 s | |

## Across machines

These runs used small virtual machines: 3 cores for an edge, 4 for a lake node, 2 for a store. TLS and
tokens were on, and nodes injected 60 to 200 ms between regions. Their network ran through tunnels that
add a millisecond or more to each hop and cost more CPU than Tidewater does, and their processors differ
by up to a factor of two. So **no run in this table kept the 10 ms limit**. They were made at `d8eaa21` or earlier, before
the work on [stalls](stalls.md), turns, publishing and past reads, and have not been repeated. CPU is that of Tidewater's processes,
sampled for 10 or 30 s. Each is a single run, with a mean of 10 rows in a database.

| Edges, lake nodes, stores | Databases | Writes, reads a second | Writes for each core-second | Ack p50, p99 | Most lag |
| --- | --- | --- | --- | --- | --- |
| 3, 1, 1 | 30,000 | 3,003 and 17,969 for 2 minutes | 1,730 | 8, 24 ms | 1.5 s |
| 48, 4, 2 in 16 regions | 480,000 | 48,010 and 288,113 for 2 minutes | 1,720 | 9, 28 ms | 3.1 s |
| 178, 16, 8 in 40 regions | 2,000,033 | 303,500 and 910,600 for 10 minutes | 2,600, with three reads to a write | 9, 90 ms | 5.0 s |

Latencies are those of the median generator. In the last row the worst one's p99 was 1.8 s, apart from
the evacuated region's. That run had half of the 1.8 million reads that Fernroute needs. During it:

| What | Result |
| --- | --- |
| Publishing a version | 2.8 s: **over the 2 s target** |
| Cutting an edge's power for 20 s | 2,814 writes and reads had an unknown outcome, and 101,526 sent to that edge were refused |
| Evacuating a region of 33,708 small databases | 38 s, or 53,700 a minute |
| A query across all databases, over 11.7 million rows | 2.3 s |
| 1,014 reads of the past, each compared with what the home had said then | None wrong; about 2 s each, and at most 3.4 s |
| Afterwards, homes and the lake's 207 million changes against what was acknowledged | None lost, doubled or wrong; 26 GB stored, or 96 bytes a change without bases |

On nine 4-core edges at `fbe5594`, with TLS and tokens, `tidewater bench --databases 60000 --rows 10 --rate 1500
--evacuate` moved 20,000 homes of mean 306 KB at 30,457 a minute and 155 MB/s, against a target of 20,000.
No request failed, a moving database's longest wait had a p99 of 279 ms, and lag stayed within 2.2 s.
The p99 of those that stayed rose from 3.8 to 83 ms, which **misses** the target of at most double.

To repeat a run, lay out a cluster with `tidewater init --latency 60-200`, and start generators that
each take part of a region. [The journal](full-size.md) has the rest.

```sh
tidewater bench --url https://EDGE:7700 --only REGION --databases 50000 --rows 10 --rate 7800 \
  --reads 3 --seconds 600 --start-at TIME --no-lake-audit --json
```

