# The whole peak

**The whole peak was offered for ten minutes and audited. Nothing was lost, doubled or answered wrongly, and the targets for failures, lag and cores were all missed.**
2.8% of requests failed, behind about a dozen of 186 edges that ran out of CPU. The lag reached 291 s, behind two slow lake nodes. In both, a node that is slow, and still answers, keeps its work.

## The questions that needed more machines

One machine of 32 cores carries about a twentieth of the peak, on one disk, and can't lose the power of one node. So it can't answer these:

1. How many cores and how much disk does a host need for an edge at 2,000 writes a second, through ten minutes of releases, when its network runs on its own cores?
   One region of three edges is the smallest cluster that answers that, and it sizes the next.
2. Are 2 million databases and 300,000 writes a second in 40 regions now carried through the whole timetable, with power cuts and the audit?
   [The first try](where-the-time-goes.md) failed in regions of 15 or more full edges, and its lake stopped. [A tenth](peak-again.md#what-it-doesnt-show) met neither of those,
   so no smaller share answers this.

The first run used 7 core-hours and the second 695. Each was made once, with a release build. The machines were virtual AMD EPYCs on shared hosts, whose network runs through tunnels on their own cores.
**A database had 30 rows on average,** where the benchmark's have 800, and an edge had 4 GiB of page cache. So nearly all pages were in memory. The lake had no history.

## One region, to size the whole

`e0ff12a4` served 40,000 databases of 30 rows at 6,000 writes and 36,000 reads a second, for 600 s. Three edges had five cores and three loops each. The lake, its store and the generators had 13 more cores.

```sh
hosts.py prepare plan hosts.txt --percent 2 --regions 1 --edge-rate 2000 --rows 30 --stacks --seed 7000 --latency 0-0 \
  --set edge.threads=3 --set 'edge.page_cache="4 GiB"'
```

| What | Measured | So in the whole |
| --- | --- | --- |
| An edge's cores | 2.1, and 3.2 for its machine | 300 cores can't be met at this rate for an edge |
| An edge's disk | 30 KB a replica after the load, and 320 KB after 560 s and 31 releases | At most 45,000 replicas on a disk of 24 GB, and 15,000 on the 8 GB that can lose power |
| A generator's machine | 3.7 cores | Seven cores for 6,500 writes a second |
| The store | 2.6 GB after 530 s | We planned for 150 GB, and 223 were used |

The audit found nothing wrong in 5.9 million changes. The lag had a p99 of 3.5 s, and reached 9.7 s when the committer lost power. But 2.8% of requests failed, and three things stalled the region.

| When | What happened | Cause |
| --- | --- | --- |
| A staged release began | Requests waited for up to 14 s, and an edge's memory rose by 1.4 GB | [Lenses were built again](#a-stage-stalled-a-busy-region). It is mended |
| Each edge restarted | Requests waited for up to 10 s, and none failed | Two edges can't carry 3,000 writes a second each on these machines |
| Half of one edge's cores were stolen for 75 s, and another edge was down for 19 s of those | Nearly all of the failures | The slow edge kept its groups. It also gave up its third thread, since a thread that gets under 80% of a core never asks for another |

Requests waited for 18 s once more, at 582 s. We had packed the edges' logs too early to say why.

### A stage stalled a busy region

A database outside a stage is given its app as it was before that version. That shorter app was made from the stored versions, with no lens. So as a stage of 5% began, the other 95% of requests all went to
workers, and each worker built the same lens. The shorter app now inherits the lenses, except those of withdrawn versions, and requests that miss one lens wait for the first to build it.

We ran `tidewater bench --rate 1500 --databases 1500 --rows 30 --in-memory --seconds 14 --release-every 8 --stage-after 8` once with each build, on a machine with a load of about 100. The two changes were not measured apart.

| | Before | After |
| --- | --- | --- |
| The edges' workers for clients, µs a request | 29 | 4.3 |
| The p99 of the second in which the stage began, ms | 2,000 | 110 |

Widening the stage to 50% still overloaded those starved edges for 4 s, as a stage has no warm-up. In the whole run, the median generator's p99 went from 60 to 90 ms during the stage.

## The whole

| What | How |
| --- | --- |
| Size | 2 million databases of 30 rows in 40 regions, 60 to 200 ms apart, with TLS, tokens and keys. The largest region had 23 edges |
| The build | `e0ff12a4` with the mended lenses |
| Edges | 186, each on a machine of its own, with four loops. 131 had six cores and 1,470 to 2,000 writes a second. 24 had five cores, and 31 had four and up to 1,150 writes a second |
| Threads | Because of the first run, `TIDEWATER_LOOP_THREADS` fixed them at four, or two on four cores. So the rule that chooses them was not tested |
| Other machines | Eight lake nodes of eight cores, ten stores of two with S3's delays, and 46 of seven for 92 generators. That made 250 machines with 1,436 cores |

```sh
hosts.py prepare plan hosts.txt --percent 100 --edge-rate 2000 --edges r06=8 --edges r39=4 --rows 30 --stacks --seed 7000 \
  --set edge.threads=4 --set 'edge.page_cache="4 GiB"' --set 'lake.cache="4 GiB"' --set 'lake.query_memory="12 GiB"'
hosts.py run plan --name peak --seconds 600 --leave-kills
```

| What | Result, with databases of 30 rows | Target |
| --- | --- | --- |
| Load | 300,000 writes and 1.8 million reads a second were offered for 600 s, and 97.2% were answered | |
| Failed requests | 35.1 million. 28 regions, with 47% of the load, had none | **Missed** |
| A write's median and p99 | 23 ms and 14 s. In those 28 regions, 16 and 140 ms. A request's two bare round trips took 12.5 ms, and had p99s of 91 and 47 | **Missed** |
| Lag | A median of 117 s, and at most 291 | **Missed** |
| The servers' busy cores | 398: the edges had 370, the lake 25 and the stores 3. That is 195 µs for each answer | **Missed**, by a third |
| Each write once | No answer was wrong, and every row of every home was right. So were all 253 sums over the lake's 293 million changes | Met |
| The past | A query over 12 million rows of all workspaces took 15 s, and gave the same answer 511 s later. None of 11,819 reads of the past was wrong. They waited for the lake | Met |
| Releases | 34 took 5.4 s at the median and 10.6 at most, and one more was staged | Met |
| The evacuation | 18,943 homes moved in 112 s, or 10,000 a minute | Its rate was met |
| A region's eight edges restarted in turn | Each took 17 to 33 s, in a region that was already failing requests | This says little |
| An edge lost power for 18 s | No request failed, and the worst second's p99 was 0.76 s. It had only 720 writes a second, so that its data fitted the disk that can lose power | Met |
| The committer lost power for 18 s | Another node took over, and the lag went on falling | Met |

**We intervened four times,** so the lag is not that of a cluster that was left alone. Times are from the end of the warm-up.

| At, s | What we did |
| --- | --- |
| 84 | We killed one lake node, and had it back on another machine at 147 |
| 369 | We added six lake nodes. For two minutes before, that sent a folder of 80 MB to every machine, which may have slowed some. The failures doubled in the minute after |
| 420 | We killed a second lake node for good |
| 521 | We cut `lake.grace_seconds` from 120 to 30, as the stores were filling. The fullest ended with 3 GB free |

### Where the time went

| Phase | Half, s | 90% | All | Limit | Computing | Sending | Other programs | Disk | Stolen | Waiting | For what |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Publishing 78 versions | 95 | 95 | 95 | 16 | 2% | 3% | 3% | 0% | 5% | 88% | Round trips between regions |
| Creating | 124 | 128 | 130 | 12 | 6% | 3% | 3% | 1% | 5% | 81% | The catalog, at 15,000 names a second |
| Filling with 60 million rows | 117 | 143 | 143 | 0.5 | 7% | 4% | 3% | 2% | 4% | 80% | The creates, and then the lake, whose lag reached 94 s |
| Reading every home | 13 | 27 | 27 | 1 | 20% | 7% | 5% | 1% | 7% | 60% | Requests |
| **The traffic** | **600** | **631** | **631** | **35** | **31%** | **14%** | **8%** | **7%** | **7%** | **32%** | Requests |
| The homes' audit | 19 | 104 | 104 | 1 | 12% | 5% | 5% | 3% | 4% | 72% | The regions that had failed requests |

The shares are of the edges' machines, and are [counted as before](where-the-time-goes.md#how-it-was-counted). The phases overlap, and "for what" is inferred.

| The edges' threads, during the traffic | Cores |
| --- | --- |
| Loops | 249 |
| Checkpoints and other work on files | 44 |
| Workers | 25 |
| The log | 19 |
| Tokio's threads | 17 |
| Others | 16 |

The edges wrote 12 GB a second to their disks, which is 14 KB on each member for each write, with the releases' upgrades. They sent 4.8 GB a second.

### A full edge stays full

Every region that failed more than three requests had one or more edges that were out of CPU, while the others had room. The median machine had 5% of its cores stolen.

| Region | Edges | Failed | Its worst edge was full | Stolen from it meanwhile | It answered, a second | It refused |
| --- | --- | --- | --- | --- | --- | --- |
| `r01` | 23 | 7.5% | From 60 s on | 9% | 12,700 | 52,000 |
| `r04` | 8 | 12% | From 70 s on | 19% | 9,200 | 17,000 |
| `r06` | 8 | 5.3% | From 40 s on | 48% | 7,100 | 12,000 |
| `r13` | 4 | 9.9% | From 360 s on | 43% | 6,900 | 6,400 |
| `r18` | 3 | 29% | From 170 s on | 54% | 8,000 | 7,900 |
| `r34` | 3 | 1.6% | From 120 s on | 3% | 7,500 | 7,000 |

`r40` failed 8% of its requests, since it was evacuated into `r06`. Four more regions failed under 0.1%, each behind such an edge. Three requests of `r02` got no reply in time, and we did not find why.
Stolen time doesn't explain the edges of `r01` and `r34`. The second used a third more CPU than a neighbour for the same load, before it was full, so its machine was probably slower.

Three things made a slow machine into failed requests.

- **The edge kept its groups.** [Busy is not sick](busy-is-not-sick.md), so lateness doesn't count against an edge that gets much done. The logs show only one that handed over, at 411 s. In `r01`, most other machines had over a core idle.
- **Repeats multiplied its load.** An app server may repeat one request for each five that *any* edge answers. So a full edge can get a fifth of its whole region's requests again, which in `r01` is 63,000 a second, against its
  own 13,700. The refusals in the table follow that limit. That edge answered 93% of its own load beside them, so it would probably have kept up with fewer.
- **Its requests filled the generators.** A thread keeps at most 20,000 out, and each is repeated for 30 s. So requests for sound edges failed too.

| Failure | Millions |
| --- | --- |
| The generator had no room to send it | 23.1 |
| "The home is overloaded", until the client gave up | 11.9 |
| It waited too long for an upgrade or a slow statement | 0.08 |
| No reply in time | 0.06 |

Finding names, which failed the large regions of the first try, did not come back. Edges looked up 2.4 names for each database, against 11. The catalog was asked for 1 million, against 18 million.
No request failed in the first 57 s after the warm-up, and the region of 14 edges failed three in all.

### A slow lake node keeps its shards

A lake node's share was 45,000 records a second, with the upgrades'. A sound one took that on 2.2 cores, while it received about 100 MB a second and put 50.

| Node | What it took, a second | Its machine | The lag |
| --- | --- | --- | --- |
| The first | 30,000 records, and from 30 s on none. Its reads of `head` timed out | 40% of its cores were stolen | It reached 60 s, and fell to 16 within 25 s of the kill |
| The second, from 100 s on | 16,000 to 41,000 | Half of its cores were idle. It received up to 200 MB a second, and its round trips took 65 ms against the others' 24 | It grew to 291 s |

So the second node's link was probably full. It began to lag just after it had taken over a shard of the first. We did not find why it received twice as much as the others. Records that
were shipped again and second copies of slow gets are the suspects. Both nodes kept their leases, and the other six kept up throughout.

**The lake no longer stops.** With 13 nodes it went from 291 s to 12 s behind in two minutes, under the full load and through the committer's power cut. It was at 4 s within 7 s of the traffic's end.
It doubted about 210,000 records in all, against over 5 million in the first try. So [the mended look-ups](shipped-again.md) hold at this size. No edge refused a write for lack of buffer.

### The audit ran out of memory

The audit sent 14 queries at once. Those that group all of a table's history ran out of `lake.query_memory` together, and each then ran again on one node. One was not done after 300 s, and the step failed with it.
We asked all 253 again at the same moment, and compared those answers. Alone, that query took 7 s over 27 million changes. `hosts.py` now sends such queries in turn.

## Wrong guesses

- We sized the lake by its cores, and its limit was the network. Sixteen nodes of four cores would have cost the same.
- We gave the edges' machines room for the stolen time that the first run had shown, and a few still ran out. Among 186 machines some are always slow, so spare cores can't stand in for moving load.
- We scaled the store from one region, and it needed half as much again. The lake put about 1,100 bytes for each record.

## What to do next

1. Move groups off an edge that has refused requests for seconds, one at a time, while a follower's machine has room. That was the cause of nearly every failure.
2. Give each edge its own budget of repeats in the package. We left it, as nothing smaller than a large region under load shows what it gains.
3. Move shards off a lake node whose rounds fall behind the others'.
4. Let a spread query that lacks memory wait for it, and not run again on one node.
5. Add a thread for a standing queue, whatever share of a core the others get.

A second run would have met the same slow machines with the same code, so we made none.
