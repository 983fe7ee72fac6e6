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
databases. [Against PostgreSQL](../docs/performance.md#throughput-on-one-machine) it went from 0.78 to between 1.45 and 1.80.

We had expected about 1,700, from short runs with 10,000 databases that kept the limit at 14,000. At ten times that size a
30-second run above 9,000 has waits of 100 to 150 ms, and the figure falls with the rate. We didn't profile those. Checkpoints
of nine edges on one disk are the first suspect. In the first run the host also kept the machine's cores waiting for a sixth
as long as they ran, which hurt PostgreSQL more, so 1.80 is the least trustworthy of the three.

Three more runs, at `a029a04` on 30 cores of the faster processor, gave 0.81, 1.86 and 1.79. In the first, both trials at
4,000 a second had a p99 of 13 to 18 ms, soon after the load, and the search never looks above a rate that has failed
twice. We don't know the cause. In the others, 16,000 a second gave 1,918 to 2,145 for each core-second, with a p99 of 15 to
44 ms. So these pauses are what stands between the default benchmark and twice PostgreSQL, and are the next thing to profile.
