# One region, and a tenth of the peak, with several loops

## The questions that needed more machines

On one machine the edges share a disk that stalls, and a failed edge leaves its cores to the others. So it can't answer these:

1. What is a region's highest rate within 10 ms, with a disk for each edge? Do a kill and a restart stay within 30 ms at 60% of that? Three edges of
   eight cores, a lake and the generators answer that.
2. Do a region of 15 edges and the lake now come through the whole timetable, where they [failed before](where-the-time-goes.md)? That needs about 150 edges under load, which
   don't fit in 32 cores. A tenth of the peak is the smallest run that has such a region.

Both runs used the `quick` profile of `0495bfe9` with a draft of [several loops](several-loops.md). It lacked the pacing of syncs, the later work on pages and on overload, and
[the lake's mended look-ups](shipped-again.md). The machines were virtual AMD EPYCs, whose network runs through tunnels on their own cores. Every figure is from one run.

## One region

Three edges of eight cores had eight loops and 16 groups each. The lake and its store had four cores, and two generators had eight each. There were 3,000 databases of 800 rows, with
page caches of 100 MB, nothing in the kernel's, and no releases. The slowest processor took 1.8 times as long as the fastest. The lake was not audited.

```sh
hosts.py prepare plan hosts.txt --percent 2.6 --regions 1 --databases 3000 --rows 800 --edge-rate 100000 --cold --stacks --seed 7000 --latency 0-0
hosts.py offer plan --name climb --rate 2000,4000,8000,12000,16000 --seconds 10 --release-every 9999
```

| Writes a second | Write median and p99, ms | Read median and p99 | The edges' cores | Writes a core-second, in all servers | Each edge read, MB/s |
| --- | --- | --- | --- | --- | --- |
| 2,000, with a third of one edge's cores stolen | 8, 61 | 8, 53 | 5.7 | 340 | 25 |
| 4,000 | 10, 25 | 9, 23 | 7.8 | 490 | 37 |
| 8,000 | 21, 80 | 18, 71 | 10.8 | 700 | 76 |
| 12,000 | 30, 139 | 26, 122 | 12.1 | 940 | 128 |
| 16,000 | 46, 307 | 41, 303 | 13.7 | 1,100 | 170 |

Times are the worse generator's. Every rate was served, with no failed request and no wrong answer. [The old shell](one-region.md) collapsed at 6,000 on machines of this size.

**No rate was within 10 ms, and these machines can't show one.** A request needs two round trips, and a bare one took 3 ms, with a p99 of 18 to 21. A bare sync took 0.5 ms, with a p99 of 4.

The faults came at 4,000 writes a second, where the p99 was 30 ms before the first.

| Event | The worst second's p99, ms | For the other edges' databases | Longest pause of writes | Failed |
| --- | --- | --- | --- | --- |
| An edge is killed | 344 | 176 | 0.14 s | None |
| It returns after 12 s | 247 | 110 | 0.02 s | None |
| Each edge restarts in turn | 157, 154, 154 | 92 to 144 | 0.09 s | None |

**So writes resume in time and nothing fails, but the 30 ms are missed** by a factor of five or six, or by 120 to 150 ms over the calm p99. The old shell had 4.7 s for a kill and 0.8 to 8.4 s for a
restart, at 2,700 writes a second. We can't say how much of that gain is the warm heirs'. A rebuild was not run.

| During the faults, shares of the cores | Computing | Sending | Other programs | Disk | Stolen | Waiting |
| --- | --- | --- | --- | --- | --- | --- |
| Edges | 28% | 10% | 6% | 10% | 5% | 41% |
| The lake | 8% | 1% | 1% | 0% | 0% | 90% |
| Generators | 15% | 11% | 4% | 0% | 15% | 55% |

No thread was full at any rate. At 16,000 each of eight used 0.53 of a core, so the tail is spent waiting. Two things stood out.

- **Edges ran four to eight threads at 4,000 writes a second,** each 35 to 60% busy, and a request cost 280 µs. Late wake-ups on these machines may look like a queue.
- **Reads of the disk grew as the packs aged.** At the same rate, an edge read 37 MB a second at first, 70 two minutes later, and 110 to 160 around the restarts.

We tried to tell the causes apart, with four fixed threads and then with the kernel's cache left alone. Both runs were spoilt: up to five of a generator's eight cores were stolen, and its bare round trip rose to 30 ms.
One generator then saw a p99 of 18 ms at 4,000 while the other saw 152. In both runs a generator ran out of room at 16,000.

## A tenth of the peak

**It was carried, with no failed request, and the audit found nothing wrong.** 200,000 databases of 30 rows took 30,000 writes and 180,000 reads a second for 240 s, in 40 regions 60 to 200 ms apart.
18 machines of eight cores had 153 edges of one loop each, which led 470 groups. The largest region had 16 edges. Two machines had the lake, two the stores, and six the generators. The app servers started cold.

```sh
hosts.py prepare plan hosts.txt --percent 10 --edge-rate 290 --rows 30 --stacks --seed 7000
hosts.py run plan --name main --seconds 240
```

| What | Result | Target |
| --- | --- | --- |
| Failed requests | None of 50 million | Met |
| The audit | No wrong answer or home. All 248 sums over the lake's 15.9 million changes were right, and a query at one snapshot gave the same answer 204 s later | Met |
| Meanwhile | 12 releases in 4.7 s each, a staged backfill, five restarts, and kills of an edge and of the committer. 1,894 homes were evacuated in 12 s | Kills, and not power cuts |
| A write's median and p99 | 28 and 116 ms. Two bare round trips took 23 ms, and each had a p99 of 47 | Missed |
| Lag | A p99 of 4.8 s until the committer was killed, and then 12.4 s at most | Missed only then |
| The servers' cores | 67, of which the edges had 63. That is 300 µs a request, at 200 writes a second for an edge | Missed, by a factor of 2.2 at this cost |

| Phase | Half, s | 90% | All | Limit | Computing | Sending | Other programs | Disk | Stolen | Waiting | For what |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Starting | 4.7 | 5.7 | 8.5 | 0.2 | 10% | 10% | 5% | 2% | 4% | 69% | Elections |
| Publishing 78 versions | 100 | 100 | 100 | 16 | 4% | 5% | 3% | 1% | 5% | 82% | Round trips between regions |
| Creating | 32 | 32 | 32 | 1.2 | 23% | 6% | 4% | 6% | 9% | 51% | The catalog |
| Filling | 36 | 36 | 36 | 0.4 | 24% | 7% | 4% | 6% | 10% | 48% | The creates |
| Reading every home | 10 | 10 | 10 | 0.7 | 32% | 10% | 7% | 1% | 5% | 45% | Requests |
| Finding the leaders | 15 | 15 | 15 | 0.01 | 13% | 8% | 5% | 1% | 7% | 66% | The catalog |
| **The traffic** | **240** | **240** | **240** | **10** | **38%** | **13%** | **6%** | **11%** | **5%** | **26%** | Requests |
| The homes' audit | 9.6 | 9.6 | 9.6 | 0.7 | 41% | 11% | 6% | 6% | 1% | 34% | Requests |
| The lake's audit | 54 | 54 | 54 | 0.01 | 4% | 4% | 4% | 2% | 2% | 86% | Queries, in unoptimised code |

The shares are of the edges' machines, and are [counted as before](where-the-time-goes.md#how-it-was-counted). Every edge machine served the largest regions, so all ended each phase together.
"For what" is inferred from the order of the phases. The slow seconds followed the releases: the median generator's p99 passed 100 ms in 17 seconds, and those came 18 s apart or a multiple of that.

| During the traffic | The full-size run | This one |
| --- | --- | --- |
| Failed, in regions of 15 or more edges | 28 to 44% | None |
| Names that the catalog was asked for | 18 million, for 2 million databases | 1,994. All but 42 were of the region that had been evacuated |
| Names that edges looked up, for each database | 11 | 0.8 |
| Questions to other edges for each look-up, in the largest region | Up to 47 | 1.4, with its killed edge |
| A release | 199 s | 4.7 s |
| Calls to the lake, for each group and second | Not counted | About 4, to two lake nodes |

### What it doesn't show

- **The edges were far less full,** at 290 writes a second or fewer, against 940 then, and none shed a request. So the run shows that finding names is now cheap. It doesn't show how a large region
  behaves beside a full edge, or one of 48 edges.
- **The lake's stall came at nine times this rate.** The lake recovered from the committer's death here without its mended look-ups, so this says nothing of them.
- Ten times an edge took itself for slower than its peers, and handed over its groups. We did not trace why. Its machine may have been starved.

Both clusters together used 47 core-hours. Three of those went to a first start, which we gave back unused because its files were not in place.

## What to do next

1. Run the whole peak, with edges of several loops. Fewer and fuller edges cost less for each request: 120 µs at 5,300 writes a second for an edge, against 300 at 200.
2. Find what a request waits for on an edge whose threads are half idle, on machines with a real network.
3. Let a release cost the traffic less. It is the cause of nearly every slow second that all regions shared.
