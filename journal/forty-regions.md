# Forty regions on one machine

## The problem

A run of the whole peak on real machines is too costly to debug there. So we ran 40 regions as processes, to find what grows with nodes,
groups or databases, and to rehearse the script that plays the run.

There were 120 edges, 240 groups, two lake nodes and a store with S3's delays, with TLS and 60 to 200 ms between regions. The build was
optimised, except for analytics. The machine's 32 cores had other work, with a load of 40 to 370, so CPU and counts are firmer than times.
A figure is from one run, unless several are given.

## The script

| Question | Choice in `scripts/hosts.py` | Why |
| --- | --- | --- |
| How hosts agree | Each plays its part by the clock | It needs no link between them, and the kills come last, so a host that loses power has no part left |
| Who publishes | One generator. The others' clients take a version once the next is out | Forty publishers would measure their own race, and a staged version isn't for all clients |
| The lake's audit | Each sum is asked once, and the report adds up what the generators expect | An audit by each generator is 10,000 scans |
| The homes' audit | One statement counts all tables, and only those with rows are read | It took 15 requests for each database, mostly about empty tables |
| When a node was down | From the samples of its process | That covers an operator's power cuts, and deaths that nobody planned |

The first staged release failed the audit, with rows that one record showed twice. The audit was wrong: the updates that end a stage share
their database's last LSN, as the manual says. It now counts those apart, and still allows no row twice among either kind.

## What grew: creates

Two million names took 240 s, from 80 clients that each sent batches of 1,000. The rate fell from 17,000 a second to about 7,000. The catalog
shed calls, and its leader changed 16 times. There were three causes.

| Cause | Change | Its gain |
| --- | --- | --- |
| Each name was compared with every open group | The wanted regions' groups are gathered once | In SQLite alone, a batch takes 6 to 11 ms where it took 15 to 26, and one name 0.08 ms where it took 0.7 |
| The driver takes over creates that are 5 s old, and each group's job passed over all groups' unfinished rows. That slowed the catalog, so more were taken over | One pass gives each job its range of ids | Not measured by itself |
| A create was dated before it queued for the catalog, so it could be born abandoned | The catalog dates it | Not measured by itself |

| 400,000 names, in three alternating pairs | Before | After |
| --- | --- | --- |
| CPU of the catalog's five members, s | 49, 65, 54 | 28, 26, 24 |
| Time, s | 26, 43, 27 | 31, 29, 22 |
| Batches that were refused | 17, 67, 9 | 4, 8, 0 |
| The median of a lone create meanwhile, s | 1.7, 1.4, 2.0 | 3.8, 3.6, 3.1 |

So the CPU halved, but **the time did not clearly fall, and a lone create waits longer in such a flood.** We think that all 80 batches now queue
for the write lock ahead of it, where some used to wait for reads. Two million names took 290 s afterwards, at a load of 190, while the leader
got a third of a core. With a quieter machine, 400,000 took 19 s.

## What grew: listing a small region

A page of a small or emptied region passed over every name. A region of up to 50,000 databases is now read by its groups, and sorted.
Among a million names that takes 0.03 s, against 0.4 to 0.7 s for the pass. A search with `contains` still makes the pass, in 1 to 5 s at two million.

## What we left alone

| What | Figure |
| --- | --- |
| An idle edge | 0.024 cores, with no databases, 200,000 or two million in the cluster. Its profile is flat |
| An idle driver or lake node | 0.12 to 0.19 cores. They ask every node every 2 s, so this grows with the nodes |
| Connections | An edge has 160 to 200 open files. It dials every other edge as it starts, and idle links are nearly silent |
| Two million empty databases | 6 GB of memory in all edges together, the catalog's included |
| `status` | 1.0 to 1.2 s, at 200,000 and at two million |
| Publishing | About 1.5 s, and 2 to 3 s under traffic. It is a dozen round trips in a row. The app's 78 versions are two of a load's two or three minutes |
| The sweep after a backfill | 120,000 of 200,000 databases in 10 s |
| Lag while loading 200,000 | A median of 3.0 s, and 5.0 at most |

## What fitted, and what is missed

To fit, 200,000 databases of the real app had a mean of one row. Each edge had one serving thread and 24 MiB of cache, and the allocator gave
memory back at once. They were loaded in about 25 s, once the app was published. Each rate ran for 8 s, with no releases, and the machine was full.
No answer or home was wrong, and the lake was not audited.

| Writes a second, with six reads to each | Write p99 of the median and the worst generator, ms | Failed requests | The edges' cores |
| --- | --- | --- | --- |
| 1,500 | 28, 122 | None | 9.2 |
| 4,500 | 168, 4,178 | 2,192 | 12.9 |

A release did not fit, as its sweep passed the 40 GB that we allowed, with the folders in memory. A first upgrade added about 30 KB to each
replica. On one edge of another run, workspaces that began with 30 rows took about 245 KB each after traffic and three releases. They probably stop
sharing their schema's pages.

So the whole timetable ran with 4,000 databases, at 1,500 writes a second for 60 s. No request failed, and no answer, home or sum was wrong.
It missed these targets:

- **Each release gave nearly every region a second with a p99 over 100 ms,** and up to 1 s. The usual second's was 13 ms. Here 120 edges prepare
  for a release at the same instant on 32 cores, so only real machines can say how much of that is left.
- Lag reached 8 s when the committer was killed. It was within 5 s until then.
- Reads of the past had a p99 of 0.9 s at the median generator, and 1.5 s at the worst.
- The evacuation took 6 s for only 107 homes, which says nothing of its rate.
