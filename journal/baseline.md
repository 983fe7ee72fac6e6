# The baseline

The baseline is commit `59c8f85`, the first at which all the acceptance tests of the whole path, from a
client's write to the lake, pass. It is not an untuned build: it already paces checkpoints, and has
had a first round of work on [the cost of a request](request-cost.md). After it the load generator's
pool was changed to dial few connections at once. The traffic was not changed. Each commit is measured
with its own generator.

## The first look

One run each of `tidewater bench --seconds 20 --each-second` (100,000 databases, nine edges) on an
otherwise idle 32-core virtual machine, against `6e8bd22`, where a busy edge has begun to work in turns.
Both searches were stopped after 190 s, before either had found a full run within the limits, and so
before the closing audit. **None of the 20-second runs counts.**

| Commit | Run | Writes a second | For each core-second | Ack p50, p99, ms | Edges' cores |
| --- | --- | --- | --- | --- | --- |
| `59c8f85` | 3 s | 1,020 | 298 | 1.4, 4.8 | |
| | 3 s | 4,026 | 554 | 1.5, 4.5 | |
| | 3 s, the highest to pass | 8,671 | 866 | 2.0, 4.6 | |
| | 20 s | 8,719 | 860 | 2.2, **41** | 9.9 |
| | 20 s | 7,417 | 760 | 2.5, **36** | 9.5 |
| `6e8bd22` | 3 s | 998 | 384 | 1.4, 2.5 | |
| | 3 s | 4,030 | 545 | 1.6, 4.2 | |
| | 3 s, the highest to pass | 13,366 | 1,474 | 5.0, 9.7 | |
| | 20 s | 13,465 | 1,440 | 5.6, **82** | 9.1 |
| | 20 s | 11,438 | 1,286 | 4.0, **132** | 8.6 |

Loading took 50 to 57 s. Two things set the figure:

- **Stalls.** About half of the seconds in the long runs had a p99 of 20 to 280 ms, and most others
  were under 10. Three-second trials often miss them. They were not profiled here.
- **CPU hardly follows the rate.** The servers used about 7 cores at 4,000 writes a second and 9 at
  13,000, as batches grow with load. So writes for each core-second mostly say how high a rate the
  stalls allow.

## Against the baseline

`tidewater bench --databases 10000 --rate 8000 --seconds 15`, alternately, on the same kind of machine.
The rate is fixed and the size a tenth of the default because six full searches would have taken over
half an hour. No answer was wrong. A p99 in bold broke the limit, so that run doesn't count.

| Commit | For each core-second | Ack p50, ms | Ack p99, ms | Longest, ms |
| --- | --- | --- | --- | --- |
| `59c8f85` | 775, 783, 791 | 1.9, 1.8, 2.1 | **111**, **45**, **59** | 328, 373, 202 |
| `4caf033` | 868, 866, 878 | 2.5, 2.3, 2.1 | **78**, 6.1, 6.1 | 190, 67, 121 |

That is 11% more writes for each core-second, for about 0.4 ms at the median. The baseline has no
full-length run that counts on this machine, since no lower rate was tried.

## Against PostgreSQL

We expected to be ahead: [one saturated region](request-cost.md) on 8 cores had given nearly twice
PostgreSQL's figure. With nine edges and the latency limit, the first result was 0.78
times. Tidewater's search backed off through 10-second runs at 9,514, 8,087, 6,874 and 5,843 writes a second,
with a p99 of 87, 62, 43 and 42 ms, while its edges' CPU only fell from 8.6 to 8.1 cores. PostgreSQL's
backed off once, from 8,000 (885 for each core-second, p99 10.9 ms). Even beyond the limit, in 3-second
trials at 16,000, the figures were about 1,800 and 1,090. The next step is to profile a stall.

## Version 0.2.0

With [the stalls](stalls.md) mostly gone, the search at the default size ends in a run that counts. It alternated with the baseline on
the 32-core machine, three times. The baseline was given `--rate 12000`, because its own search had never ended in time, so
only the first two rows are at like rates. No answer was wrong. A p99 in bold doesn't count.

| Commit | Writes a second | For each core-second | Ack p99, ms |
| --- | --- | --- | --- |
| `59c8f85` | 11,981, 12,015, 11,926 | 1,169, 1,182, 1,153 | **129**, **110**, **85** |
| `3291bd5`, while backing off | 12,284 | 1,475 | **30** |
| | 10,475, 10,373, 8,804 | 1,317, 1,281, 1,191 | **41**, **47**, **20** |
| `3291bd5`, where it ended | 7,333, 8,919, 7,509 | 1,104, 1,277, 1,168 | 8.5, 9.0, 6.9 |

So it does a quarter more for each core at 12,000, and about half more than the baseline's 780 at 8,000, though that was with fewer
databases. [Against PostgreSQL](figures-0.2.0.md#throughput-on-one-machine) it went from 0.78 to between 1.45 and 1.80.

We had expected about 1,700, from short runs with 10,000 databases that kept the limit at 14,000. At ten times that size a
30-second run above 9,000 has waits of 100 to 150 ms, and the figure falls with the rate. We didn't profile those. Checkpoints
of nine edges on one disk are the first suspect. In the first run the host also kept the machine's cores waiting for a sixth
as long as they ran, which hurt PostgreSQL more, so 1.80 is the least trustworthy of the three.

Three more runs, at `a029a04` on 30 cores of the faster processor, gave 0.81, 1.86 and 1.79. In the first, both trials at
4,000 a second had a p99 of 13 to 18 ms, soon after the load, and the search never looks above a rate that has failed
twice. We don't know the cause. In the others, 16,000 a second gave 1,918 to 2,145 for each core-second, with a p99 of 15 to
44 ms. So these pauses are what stands between the default benchmark and twice PostgreSQL, and are the next thing to profile.

## Version 0.3.0

Two sets of runs were made, each on a fresh 32-core AMD EPYC virtual machine, with the folders on its disk and the generator
beside the servers. The first compares designs. The second was meant to compare the result with 0.2.0 and PostgreSQL, but its host
starved it, so it gives no ratio against either. [Later runs](#the-default-benchmark-with-beats) give one against PostgreSQL. A p99 in bold broke the limit. No answer was wrong in any run.

### Designs, in one region

Each row is one run of `tidewater bench --regions 1 --databases 9000 --seconds 15 --edge-threads N --rate R`. The variants
alternated, twice, as there was no time for a third round. All of these commits come before [packs](packs.md). The host kept
the cores waiting for 1 to 2% as long as they ran. Memory is the resident size of the three edges together.

First, [the two ways to use every core](threads.md), both with four threads. `082ba72` has one core and log with SQL beside
it, and `2abc2ce` has shards that share nothing.

| Design | Offered | Writes a second | For each core-second | Ack p50, p99, ms | Read p50, p99, ms | Worst second's p99, ms | Memory, GB |
| --- | --- | --- | --- | --- | --- | --- | --- |
| Beside | 4,000 | 3,987 | 1,075 | 4.5, 6.7 | 2.3, 4.5 | 7 | 2.5 |
| | | 4,003 | 1,075 | 4.5, 6.8 | 2.3, 4.5 | 7 | 2.5 |
| Shards | 4,000 | 3,989 | 716 | 4.5, 6.7 | 2.4, 4.3 | 7 | 2.8 |
| | | 4,028 | 696 | 4.6, 8.4 | 2.5, 4.9 | 16 | 2.8 |
| Beside | 20,000 | 19,948 | 1,746 | 7.7, **94** | 5.0, **92** | 348 | 3.3 |
| | | 20,055 | 1,769 | 7.7, **79** | 4.9, **75** | 110 | 3.3 |
| Shards | 20,000 | 19,996 | 1,601 | 10.9, **173** | 7.3, **170** | 233 | 3.9 |
| | | 19,973 | 1,596 | 8.8, **69** | 5.6, **65** | 115 | 3.9 |

At 4,000, SQL beside one core does 1.5 times as much for each core-second. The trial of shards keeps all four threads awake,
which accounts for an unknown part of that. At 20,000 neither kept the limit.

Next, `523724b` with one thread at 6,000. For hyper, a trial change sent every connection straight to it. Huge pages were
asked for with `MALLOC_CONF=thp:always,metadata_thp:always`.

| Variant | Writes a second | For each core-second | Ack p50, p99, ms | Read p50, p99, ms | Worst second's p99, ms | Memory, GB |
| --- | --- | --- | --- | --- | --- | --- |
| Short HTTP path | 6,019 | 1,951 | 5.6, **25** | 3.4, **20** | 43 | 2.69 |
| | 6,009 | 1,955 | 5.0, **15** | 3.0, **10.4** | 25 | 2.72 |
| hyper | 6,009 | 1,860 | 27, **303** | 17, **295** | 350 | 2.78 |
| | 5,995 | 1,887 | 12, **90** | 7.6, **84** | 119 | 2.62 |
| Short path and huge pages | 6,013 | 2,018 | 4.8, **16** | 2.8, **11** | 25 | 2.84 |
| | 6,021 | 2,146 | 4.4, 7.2 | 2.5, 4.8 | 10 | 2.81 |

The rate was too high for this question. The threads were nearly full, so a dearer request showed as a longer queue more than
as CPU. The short path is clearly quicker than hyper, but these runs don't show that it saves a tenth of the CPU. Huge pages
were better in both rounds, for about 4% more memory, and `defab5c` made them the default.

Last, one thread against four at `523724b`, with one run at each rate.

| Threads | Offered | Writes a second | For each core-second | Ack p50, p99, ms | Read p50, p99, ms | Worst second's p99, ms |
| --- | --- | --- | --- | --- | --- | --- |
| 1 | 5,300 | 4,601 | 1,671 | 5.5, **2,179** | 3.3, **2,163** | 2,327 |
| 1 | 6,900 | 6,859 | 2,183 | 7.0, **199** | 4.5, **195** | 322 |
| 1 | 9,000 | 8,727 | 2,674 | 336, **1,155** | 330, **1,147** | 1,229 |
| 4 | 18,500 | 18,468 | 1,832 | 6.0, **16** | 3.5, **11** | 24 |
| 4 | 24,000 | 23,990 | 2,121 | 7.4, **17** | 4.7, **13** | 22 |

One thread saturates near 8,700, and four still keep up at 24,000. Neither side's highest rate within the limits was found. The
run at 5,300 was the last, and in it the host kept the cores waiting for a sixth as long as they ran.

### The default benchmark, on a starved machine

Here the host kept the cores waiting for longer than they ran: 10,540 seconds against 9,455. PostgreSQL, which has kept the limit at
5,800 to 14,700 writes a second on such machines, broke it at 420. **The figures describe the host, and not the three systems.**

The systems ran once each, in the table's order, with 100,000 databases: `eaff423` by `tidewater bench`, PostgreSQL 18.6 with 128
connections by `--against postgres --peer-only`, and 0.2.0 (`7ad23db`) by `--program`. A trial change let the generator make
several runs after one load, each as with `--rate` and `--seconds`. Apart from those at 13,000, a run gave up once its p99 was lost.
The table has the runs at 13,000, those planned for 240 s, those that kept the limits, and each side's last.

| System | Planned length, s | Offered | Writes a second | For each core-second | Ack p50, p99, ms | Read p50, p99, ms |
| --- | --- | --- | --- | --- | --- | --- |
| `eaff423` | 60 | 13,000 | 4,130 | 975 | 6,947, **15,008** | 6,914, **15,008** |
| | 20 | 770 | 783 | 331 | 2.3, 10.0 | 0.9, 5.4 |
| | 240 | 770 | 773 | 311 | 2.9, **14** | 1.2, 7.8 |
| | 60 | 570 | 573 | 299 | 2.3, 9.0 | 0.9, 5.0 |
| With `--traffic orm` | 15 | 630 | 633 | 255 | 5.9, **30** | 2.8, **16** |
| PostgreSQL | 20 | 900 | 898 | 466 | 2.9, 7.8 | 0.4, 2.1 |
| | 240 | 900 | 898 | 477 | 3.0, **11** | 0.4, 2.6 |
| | 240 | 770 | 754 | 424 | 4.6, **24** | 0.5, 7.0 |
| | 60 | 420 | 416 | 378 | 3.0, **11** | 0.4, 2.9 |
| 0.2.0 | 60 | 13,000 | 7,576 | 1,212 | 4,145, **6,390** | 4,112, **6,357** |
| | 30 | 2,700 | 2,682 | 615 | 5.2, **13** | 2.4, 7.6 |

The other runs all broke the limit, with these offered rates and ack p99s in ms:

- `eaff423`: 2,230 (42), 1,920 (13), 1,650 (28), 1,420 (17), 1,220 (31), 1,050 (13), 900 (10.5) and 660 (19).
- The same with `--traffic orm`: 990, 850 and 730 (20 each). There was no time for PostgreSQL's side.
- PostgreSQL: 1,050 (13), 660 (11), 570 (13) and 490 (16).
- 0.2.0: 9,000 (3,162), 7,740 (216), 6,660 (68), 5,730 (301), 4,930 (111), 4,240 (283), 3,650 (63) and 3,140 (40). Its closing
  audit was stopped for lack of time.

At 13,000 both builds failed millions of requests, and the new one served fewer than 0.2.0. They ran over 20 minutes apart, so the host
may explain that. So may the gate for overloaded threads, which `eaff423` had and `42eacf6` removed for serving less. It needs
another run. Our mistake was to check the host's waiting only at the end: a short trial first would have shown the machine to be unfit.

### The default benchmark, with beats

`67b6efe` and then PostgreSQL 18 each ran the full search once, on one fresh 32-core AMD EPYC virtual machine (family 25), with
the folders on its disk. The host took 6.3% as much time as the cores ran during Tidewater's search, and 0.3% during PostgreSQL's.
Tidewater gave no wrong answer. PostgreSQL's search was stopped after 14 minutes, before its audit. Each run was planned for
240 s, and gave up once its p99 was lost.

| System | Offered | Lasted, s | Writes a second | For each core-second | Ack p50, p99, ms | Read p50, p99, ms | Worst second's p99, ms |
| --- | --- | --- | --- | --- | --- | --- | --- |
| Tidewater | 12,754 | 39 | 12,748 | 1,700 | 4.7, **25** | 2.7, **19** | 156 |
| | 11,224 | 240 | 11,226 | 1,722 | 4.2, 8.3 | 2.3, 5.5 | 34 |
| PostgreSQL | 11,815 | 37 | 10,059 | 821 | 3.4, **5,374** | 0.8, **5,374** | 5,538 |
| | 10,397 | 224 | 10,380 | 873 | 2.7, **32** | 0.4, **28** | 494 |
| | 9,149 | 96 | 9,058 | 794 | 2.7, **942** | 0.4, **934** | 1,180 |

In the run that counts, the edges used 6.24 cores, the lake nodes 0.23 and the store 0.05, and lag stayed within 2.4 s.

These are the 5-second trials in order, as thousands of writes offered a second, with the ack p99 in ms and the writes for each core-second.

- Tidewater: 1 (3, 396), 2 (3, 450), 4 (8, 836), 8 (17, 1,120), 8 (17, 1,149), 11.2 (10, 1,530), 22.4 (1,376, 1,709), 22.4 (16, 1,725),
  31.4 (50, 2,101), 15.8 (62, 1,697), 15.8 (24, 1,634), 13.3 (21, 1,623), 13.3 (11, 1,731), 12.2 (11, 1,573), 12.2 (8, 1,931), 12.8 (99, 1,743).
- PostgreSQL, first search: 1 (14, 476), 2 (8, 547), 4 (8, 687), 8 (10, 784), 16 (1,819, 777), 16 (1,393, 840), 22.4 (2,605, 752), 11.3 (7, 832),
  13.5 (117, 916), 13.5 (86, 904), 12.3 (12, 874), 12.3 (13, 864), 11.8 (15, 841), 11.8 (14, 841).
- At 11.3, with 32, 64, 128 and 256 connections: (2,146, 707), (9, 833), (10, 788), (8, 798).
- With 64 connections: 1 (2, 521), 2 (3, 566), 4 (3, 681), 8 (4, 749), 16 (1,688, 831), 16 (1,499, 853), 22.4 (2,687, 751), 11.3 (7, 848),
  13.5 (393, 861), 13.5 (264, 889), 12.3 (16, 884), 12.3 (24, 880), 11.8 (9, 869).

We had expected Tidewater's search to end at 14,000 to 16,000, with 1,900 to 2,000 for each core-second. Both trials at 8,000 failed,
which suggests that the host's interference cost it some of that, but we can't say how much. The two builds took 14 minutes, so the
planned alternation with 0.2.0 at 13,000 and the runs of `--traffic orm` didn't fit.

PostgreSQL's next step was run on a second machine of the same kind, with `db7bf7e`'s generator and `--rate 8051`. The host's share
there was 4.3%. Its trials with 32, 64, 128 and 256 connections had ack p99s of 3,654, 220, 11 and 10 ms, and the generator chose 128.
The run kept the limits for 240 s, with no wrong answer: 8,050 writes a second, 777 for each core-second, acks of 2.9 and 7.5 ms,
reads of 0.4 and 2.2 ms, and 120 ms in the worst second. The primary used 9.07 cores and the standbys 1.29.

That makes the ratio 1,722 to 777, or **2.2, against a target of 4**. It rests on one run a side, on two machines, and on a rate that
PostgreSQL was given and didn't find there. Its figure changes little with the rate, though: no trial on the first machine exceeded 916.
The other target, a p99 of 10 ms at 13,000 with no second over 20, is missed too, since 12,754 broke the limit.
