# Where the time goes

**The real app's peak was offered at full size, and was not carried.** 27 of the 40 regions answered every request. The five largest failed 28 to 44% of
theirs, which with eight smaller regions' made 17% of all. The lake's lag passed 30 s after 90 s of traffic, and the lake never caught up. So it was not audited,
and only one generator's 17,835 homes were. Those were right, and no answer during the traffic was wrong.

## The questions that needed more machines

One 32-core machine carries about a twentieth of the peak, and its nodes share one disk. So it can't answer these:

1. Do the scripts work on separate machines, and how do their cores divide between Tidewater and the network? Six small machines answer that,
   and size the next run.
2. What gives way first at 2 million databases and 300,000 writes a second in 40 regions, and where does the time go there?

## The run

| What | How |
| --- | --- |
| Size | 2 million databases in 40 regions, 60 to 200 ms apart, with TLS, tokens and keys. 300,000 writes and 1.8 million reads a second were offered over the direct protocol |
| Machines | 236 virtual ones with 1,378 cores of AMD EPYC. 170 of five cores had 342 edges, 8 of eight had the lake, and 58 of eight had 92 generators and 29 stores with S3's delays |
| **What was smaller** | A database had **30 rows** on average, where the benchmark's have 800, so nearly all pages were in memory. The traffic lasted **200 s**, and not 10 minutes. The lake had no history. Nodes were killed, and did not lose power |
| What was worse | The network ran through tunnels on the machines' own cores, and a tenth of the edges' core time was stolen. The slowest machine was 2.5 times slower than the median |
| The build | The `quick` profile, which leaves analytics and history unoptimised. It was `9d51d831` with drafts of the front door (`072710d6`), the links (`864b8633` to `cbeea2b2`) and the shortcuts of upgrades (`0d8a3ad2`, `2962c7a7`), as they were shortly before those commits |

```sh
hosts.py prepare plan hosts.txt --percent 100 --edge-rate 940 --rows 30 --stacks --seed 7000
# On every host: start, load, run --name main --seconds 200, and collect. Then:
hosts.py table plan all-logs --name main
```

All figures are from this one run. It took 770 s from the first node's start to the last answer, of which 215 were the traffic's own length.

## The table

Times are seconds from the phase's first start. An edge's machine has finished once all generators of its regions have. Generators don't wait for each other,
so the phases overlap, and the last column has each generator's own time. The shares are of the edges' machines' cores, up to the 90%.

| Phase | Half | 90% | All | Limit | Computing | Sending | Other programs | Disk | Stolen | Waiting | For what | A generator's own: median, longest |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Starting | 8.4 | 8.6 | 63 | 0.2 | 6% | 7% | 10% | 1% | 8% | 69% | Elections, and then the lake | |
| Publishing 78 versions | 126 | 126 | 126 | 16 | 3% | 3% | 3% | 0% | 7% | 84% | Round trips between regions | |
| Creating | 244 | 251 | 251 | 12 | 7% | 4% | 4% | 1% | 8% | 76% | The catalog | 220, 249 |
| Filling with 60 million rows | 188 | 193 | 197 | 0.6 | 10% | 5% | 5% | 2% | 8% | 70% | The creates | 14, 45 |
| The lake's catching up | 185 | 186 | 190 | 0.2 | 10% | 6% | 5% | 2% | 8% | 70% | The creates | 10, 41 |
| Reading every home | 63 | 68 | 68 | 1.2 | 18% | 10% | 8% | 2% | 10% | 53% | Generators that were still loading | 17, 28 |
| Finding the leaders | 41 | 55 | 55 | 0.01 | 18% | 12% | 8% | 1% | 10% | 52% | The same | 11, 37 |
| **The traffic, of 200 s** | **217** | **228** | **228** | **13** | **30%** | **14%** | **10%** | **4%** | **10%** | **33%** | Requests | |
| The lake's catching up again | Never | | | 0.2 | | | | | | | [Its own look-ups](#the-lake-stopped) | |

During the traffic, the lake's machines computed for 22%, sent for 9% and waited for 55%. The generators' did so for 29, 12 and 39%. The edges used 278 cores, the lake 13
and the stores 3. That is about 170 µs for each request that was answered, or five times the floor.

| During the traffic, ms | Typical | Slowest 10% | Slowest 1% |
| --- | --- | --- | --- |
| A write that was answered | 37 | 440 | 21,900 |
| A read that was answered | 34 | 440 | 21,900 |
| A write in the 27 regions without failures | 25 | 65 | 400 |
| A read there | 23 | 65 | 400 |
| A bare round trip from a generator to an edge | 9.2 | 40 | 143 |
| A bare round trip between edges | 6.4 | 21 | 86 |
| A bare sync of an edge's disk | 0.6 | 2.3 | 12 |

A request needs one of each round trip, so the network is about two thirds of a typical one in those regions.

### How it was counted

The kernel's counts give the time that cores were busy, idle, stolen or waiting for a disk. `perf` sampled every core 19 times a second, and its stacks divide the busy time.
Sending is the kernel's network code, whoever called it. The tunnel is the largest of the other programs, and with its sending it had a fifth of the busy samples.
"For what" is inferred from the order of the phases and their busiest threads. Requests' times are to within a tenth.

| Limit | Its count |
| --- | --- |
| Starting and catching up | The longest round trip between regions |
| Publishing | That round trip for each version |
| Creating | 6 µs a name at the catalog's one writer, as [measured in SQLite alone](set-aside/forty-regions.md#what-grew-creates) |
| Filling and reading | Bare SQLite's 9 µs a write, or 4.4 µs for each table read, over the edges' 850 cores |
| The traffic | 33 µs for each answered request, over the servers' 914 cores. That estimate is 10 for SQLite, 3 for the device, 10 for sockets and TLS, 2 for the log and 8 for the lake. The load itself fixes the length, so this says how much of the hardware it needs |

### Why the last were last

| Phase | Why |
| --- | --- |
| Starting | The lake's nodes. Each probes its stores one after another, and 29 took 50 s. Every restart of a lake node paid that again |
| Creating, and the phases that follow it | More work, and waiting for others. Each generator gets an equal turn at the catalog, so those with the most databases ended last. The catalog's leader made about 8,000 names a second. Its machine was four times as busy as the median, and it shed calls while the driver took over unfinished creates |
| The traffic | More work. The last machines were all in the largest region, where requests were still being repeated. They were 1.2 to 1.3 times as busy as the median, and two of the last three had a third edge. Their processors were of the usual speed, or a fifth slower |

## What broke, in order

### Large regions failed from the first second

| Edges in a region | Regions | Failed, from 10 to 50 s | The edges' µs for each answer | Names looked up a second |
| --- | --- | --- | --- | --- |
| 15 to 48 | 5 | 29% | 182 | 92,000 |
| 6 to 14 | 15 | 1.1% | 126 | 75,000 |
| 4 or 5 | 20 | 1.4% | 126 | 48,000 |

Only 18 of the 342 loops were full. The median one computed for 55% of the time, and waited for a core for another 24%. Three things made that into an outage.

- **Nobody knew the way.** An app server asks a random edge until it has learned a database's leader, and each edge must learn each name for itself. It does so by asking
  all of its region's edges. So that cost grows with the square of a region. The catalog was asked too, for 9 million names in 100 s. [Clients had sent them to far regions](many-groups.md#why-the-catalog-was-asked), as we found later.
- **The catalog's leader shared a full loop** in the largest region, and shed the cluster's own calls with the app's. One release took 199 s, so none took effect during the
  traffic. The evacuation never ended, and the driver failed rounds. So this run says nothing of releases at this size.
- **One full edge held up all of a generator's requests.** A thread of it keeps at most 20,000 out, and those for a full edge stayed for up to a minute.

| Failure | Millions |
| --- | --- |
| The generator had no room to send it | 66.0 |
| "The home is overloaded", until the client gave up | 2.9 |
| No reply in time | 1.9 |
| "The catalog is not answering" | 0.6 |
| Others | 0.1 |

### The lake stopped

Its lag had already reached 33 s once, as the last generators filled their databases. In the traffic it took in about 260,000 records a second for 80 s, with a lag of 13 to 28 s. Then shipments began to fail, before any planned restart. Why is not known. The stores shared
machines with generators, and two of those had only one or two idle cores.

Edges shipped those records again, and the lake [looks up](../crates/lake/src/doubts.rs) each repeated record that it can't tell from memory. Such records rose from 5,000 to
570,000 within 20 s, and later passed 5 million. Nothing bounded the look-ups, or dropped one whose edge had given up. One lake node had 2,500 connections to one store, reads of `head`
timed out, and the commonest function of Tidewater's there was decompression. The lake stayed so for six minutes after the traffic had ended. Twice we killed and restarted all of its nodes, and it
fell back each time. This is probably the hang that [an earlier run](set-aside/peak.md#a-tenth) met after its store had filled. Edges went on serving.

A lake node now [tells most such records from memory, and shares the look-ups of the rest](shipped-again.md). That has been tried with 60 groups, and not at this size.

## What to do next

1. Show at this size that the lake [now recovers](shipped-again.md).
2. Keep the catalog's group, or at least its calls, out of the way of an app's load.
3. Give a region's edges and app servers a database's leader in one step. Several loops on an edge would also make large regions smaller.
4. Refuse sooner at a full edge, so that its requests don't hold a client's room.
5. Pass over unfinished creates once and not once for each group.

We did not find the highest rate that this cluster carries, as the stopped lake used up the time. Next time, climb from half of the peak, warm the app servers, and give the stores their own machines.

## The rehearsal, and what a host needs

Six machines with 20 cores played the whole timetable with 12,000 databases in three regions, a debug build of the old shell, and a release every 7 s. It was overloaded, and 41,557 requests
failed. No answer, home or sum of the lake's was wrong. The timetable has not been rehearsed with 40 regions as processes.

| What | Measured | So for each host |
| --- | --- | --- |
| An edge's cores | 126 µs a request, and about 130 for the tunnel, the kernel's threads and the sampler | 1.6 cores for each 900 writes a second, and as much again spare |
| A generator's cores | 61 µs a request in the regions without failures, and about 35 for the rest of its machine | One core for each 1,500 writes a second |
| An edge's disk, with 30 rows | 110 KB a replica with no release. In the rehearsal, about 300 KB after 15 releases, and 450 KB in the region that took an evacuation | 16 GB for 35,000 replicas |
| The stores' disks | 41 GB in all, for 60 million loaded rows and about 40 million records of traffic | |

Our guess that this many edges would carry the peak came from the mean cost. It left out that a region is as slow as its fullest edge.
