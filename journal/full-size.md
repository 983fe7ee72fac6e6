# Climbing to the full size

## Problem

Two million databases in 40 regions at 300,000 writes a second can fail in places that one machine
never shows: the catalog, the single committer, the store, and 178 edges all shipping to every lake
node. A run that size is too costly to repeat, so we climbed: 3 edges, 48, then 178. The figures are
in [the figures of 0.2.0](figures-0.2.0.md#across-machines).

## Three edges: a stall every 21 seconds

The first run on separate machines had no wrong answer through power cuts, a partition, a slow disk
and an emptied node. But between the faults, all writes stalled for three to four seconds, every 21 s.

**Wrong guesses:** checkpoints, then the log's segments, then the file system's journal. Pacing the
checkpoint changed nothing here.

At 48 edges it was worse: each generator's p99 was between 1 and 13 s, and a tenth of the requests
were refused by the generators themselves. The slow requests clustered near 4, 7 and 15 s, which is
how TCP backs off a lost SYN. The cause was the load generator. A pause of 100 ms made each waiting
request open its own TLS connection, up to 2,048 to a node, and the network dropped the storm. We
believe the period came from all those connections idling out together and starting the next one.

| Generator's pool, 3 edges, 1,500 writes a second | Ack p99 | Slowest |
| --- | --- | --- |
| Dials for every waiting request | over 3 s | 4.0 s |
| Two dials at a time, 384 connections at most | 24 ms | 156 ms |

The second run also had the edges working in turns. The lesson holds for users: bound an app's
connection pool.

## The full size

At commit `d8eaa21`: 178 edges in regions of 27, 12, 9, 9, 6, 6, 6, 6, 4 and 31 of 3; 16 lake nodes with
64 shards; 8 embedded stores, with keys spread over them; 67 generators on 39 machines. Rates followed
each region's share of the edges, so the largest had 15%.

| Role | Processes | Cores that they used | Cores that their machines used | Most memory |
| --- | --- | --- | --- | --- |
| Edge | 178 | 110.7 | 289.5 | 1,254 MB |
| Lake | 16 | 6.1 | 13.4 | 1,283 MB |
| Store | 8 | 0.6 | 2.0 | 2,044 MB |

We chose three reads to a write beforehand, because the tunnels took more CPU than the edges did.
Edges averaged 0.62 cores, so six may have fitted. We didn't try.

**What we feared, and what happened**

- *The committer.* It made about five snapshots a second, and lag never passed 5.0 s. The lake held
  between 2,300 and 4,400 files throughout.
- *Fan-in.* The lake and the store together cost 22 µs a write, much as on one machine.
- *The catalog.* It was the weak part. While the generators created all two million databases at once,
  some calls to it timed out, and `status` listed them. They were retried without help: a million
  were made in the first minute, and all before the run began. No election took place meanwhile, so it
  was slow, not lost.
- *Publishing* took 2.8 s, against 0.45 to 0.85 s on a small cluster. We did not find out which of the
  179 groups was slow. [Counting round trips](publishing.md) later gave a likelier cause. The median generator's p99 rose from 21 to 63 ms for about 20 s.

**The evacuated region's generator** kept sending to its old edges, because it ignores `base_url`.
Each request then crossed a slow link, its pool filled, and it dropped 3.25 million requests unsent.
That is why the run delivered 303,500 of the 305,000 writes a second that were offered.

**The check.** Each generator audited its own databases at their homes, and printed three sums for each
table's live rows and history. Their totals equalled six queries across the whole lake: 206,746,677
changes and 57,713,276 live rows. Each query took one or two seconds.

**Past reads** took about two seconds, against 143 ms in the lake's own benchmark. They were sent
over a slow link, by new connections, to nodes with cold caches, and each needs the catalog for the
name. We didn't take that time apart.

## Evacuating larger databases

The full-size run's databases were small, and 53,700 left each minute. With a mean of 306 KB it was
12,107 a minute. Bytes set the rate: 62 MB/s left the three source edges, a third of what their
throttles allow and less than half of what the same code moved on loopback. Each byte crosses the
tunnelled network three times, once to the target's leader and twice to its followers. We suspect that
network, and didn't profile it.

## A tenth of the peak, on the new edge

The full size needs about 200 machines, and we could get 46. So **0.3.0 has no full-size run**. This one had a tenth
of the peak and of the databases, on a sixth of the edges that the target allows. It ran `8aadaac` with
[the new measure of a thread's load](threads.md#a-full-thread-that-shares-its-core), with TLS and tokens.

There were 206,620 databases with a mean of 100 rows, in seven regions 60 to 200 ms apart. The largest region had three 8-core
edges, and each other had three 3-core edges. Two lake nodes had 8 shards, over one embedded store. Eight generators on
3-core machines offered 31,400 writes a second and six reads to each, for ten minutes.

| Region | Offered | Served | Write p50, p99, ms | The median second's p99 | Notes |
| --- | --- | --- | --- | --- | --- |
| 8-core, first generator | 4,500 | 4,422 | 26, 457 | 62 | An edge lost power for 13 s |
| The same, second generator | 4,500 | 4,183 | 49, 4,751 | 3,719 | |
| 3-core | 4,800 | 4,378 | 404, 4,129 | 2,867 | |
| | 4,400 | 4,399 | 20, 926 | 56 | |
| | 4,000 | 4,000 | 21, 99 | 56 | |
| | 3,600 | 3,601 | 12, 44 | 36 | |
| | 3,200 | 3,199 | 12, 181 | 35 | It took the evacuated databases |
| | 2,400 | 2,243 | 8, 5,505 | 16 | It was evacuated in the last minute, and its generator kept to the old edges |

The two generators with queues of seconds were probably short of CPU themselves. Each used 2.2 or 2.3 of its 3 cores, and the
other generator of the 8-core region saw no such queue at the same edges. The edges of the 4,800 region used at most 0.8 of a core each.

In all, 30,400 writes and 182,500 reads a second were served. The edges' processes used 19 cores, the lake 0.7 and the store 0.1,
which is about 1,550 writes for each core-second. The edges' machines used 36 cores, of which the network's tunnels took 8.

| During the run | Result | Target |
| --- | --- | --- |
| Lag | At most 5.0 s | 10 s |
| Publishing a version | 1.4 s | 2 s |
| 550 reads of the past through edges, each compared with what the home had said | None wrong; p50 0.25 s, p99 0.41 | p99 1 s |
| 550 more at lake nodes, just before those | None wrong; p50 0.33 s, p99 1.3, at most 4.2 | Missed |
| A query across all workspaces, over 7.4 million rows | The same answer six minutes later, from the other lake node, in 0.9 s | |
| The power cut | Each survivor took one of the edge's two groups. 995 requests had an unknown outcome | |
| Evacuating 15,793 databases | 16 s, or 60,000 a minute | |
| Afterwards, homes and the lake's 39.4 million changes against what was acknowledged | None lost, doubled or wrong | |

**The target of a p99 under 30 ms is missed even at this size, and the full size would not fit in 130 such edges.** It needs about
6,500 writes a second from each three 3-core edges. In shorter runs such a region saturated at about 6,900, and its usual second's p99
passed 30 ms at 3,600. Tidewater used half of what those machines used. The rest was the tunnel, and the kernel's work for it.

**The preload broke P8.** The generators loaded 20.6 million rows in 50 s, and the lake's lag reached 71 s before it caught up, with
nothing lost. One put of `head` got no answer in 5 s from the store, which had two cores and took all of it through one
tunnel. We didn't find out whether the store or the ingesters set the limit. Edges refuse writes only when their
buffers are full, so nothing slows a load that outruns the lake while lag is between 30 s and that point.
