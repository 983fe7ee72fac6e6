# Working in turns

[Beats](beats.md) and [their pacing](pacing.md) have since replaced the turns and trials that are described here.

## Problem

At 4,000 writes a second on three edges, 56% of their CPU was in the kernel, and a quarter of all
samples were in two functions: switching to a task, and waking another core. The figure for each
core-second also rose with load, from 820 at 1,000 writes a second to 2,490 at saturation. So most of
the cost was for waking up, and a saturated node got its batching for free.

## Options

One region of three edges on an 8-core virtual machine, at 5,000 writes and 30,000 reads a second. One
run each. Stalls that had other causes hid the p99.

| Before waiting for the network, nap until the turn has lasted | Edges' cores | Writes a core-second | Ack p50 |
| --- | --- | --- | --- |
| No nap | 3.12 | 1,566 | 1.0 ms |
| 250 µs | 2.67 | 1,640 | 2.0 ms |
| 500 µs | 2.49 | 1,923 | 3.0 ms |
| 1 ms | 1.90 | 2,142 | 4.1 ms |

A fixed turn would slow a lone client that waits for each reply, for no gain. So the turn is 30 µs for
each request in flight, up to 700 µs. It is self-limiting: napping puts more requests in flight, but
clients that wait can't add more than their own number.

## What it leaves on the table

The count is read just as the thread goes to sleep, when it is at its lowest. So below about 10,000
requests a second a node hardly naps, and that is where nine edges sharing the benchmark's load sit.
We tried the highest count of the last 25 to 50 ms instead, at 60 µs a request:

| Writes a second | Count of the moment | Recent peak |
| --- | --- | --- |
| 2,700 | 988 a core-second, p50 1.8 ms | 1,176, p50 4.3 ms |
| 5,000 | 2,134, p50 3.6 ms | 2,213, p50 4.4 ms |

A fifth less CPU on a lightly loaded node didn't seem worth more than doubling its latency, on one
noisy run each, so it wasn't kept. [The cost of a request](request-cost.md) goes on from here.

## That was the wrong call

All of this was tuned with three edges on 8 cores. The default benchmark has nine on 32, and there they
used 8 to 9 cores whether they took 5,000 writes a second or 13,000. Each node saw 4,000 to 6,000 requests
a second, too few to nap. That run gave 0.78 times PostgreSQL's figure.

No constant can fix it. If a turn is *c* for each request in flight and a request waits *k* turns, then
independent users push a node into long turns only above 1/(*kc*) requests a second. Clients that wait for
each reply are held down to that same rate. So any *c* that helps the first at 4,000 a second caps the second
there. The two kinds have to be told apart.

| Way to tell them apart | |
| --- | --- |
| The rate of arrivals, or the recent peak in flight | Both rise for either kind |
| How soon a connection sends again after its reply | One app server's pool reuses its newest connection at once, whoever its users are |
| **Try the other pace for 50 ms every 2 s, and see whether arrivals change** | Measures the very thing that matters. Costs 2.5% of the time at the wrong pace |

A request waits at up to three nodes, so the trial is by the wall clock, and they all try at once. One
run each of 14 s, one region, each row on its own 8-core machine:

| Writes a second | By requests in flight | With trials |
| --- | --- | --- |
| 1,000 | 744 a core-second, p50 0.6 ms | 1,146, p50 3.3 ms |
| 2,700 | 1,280, p50 0.7 ms | 2,430, p50 3.4 ms |
| 5,000, on a slower host | 1,962, p50 4.6 ms | 2,384, p50 4.3 ms |

That spends about 3 ms of a write's 10 on CPU, from about 2,000 requests a second on an edge. A client
that waits for each reply, beside many that don't, gets the long turns too.

With trials doing that job, the rule on requests in flight could shrink. Eight waiting clients, one run each:

| For each request in flight | A read, p50 | 100 statements in a transaction, p50 | Their CPU |
| --- | --- | --- | --- |
| 30 µs | 0.33 ms | 36 to 46 ms | 8.0 to 10.4 ms |
| **10 µs** | 0.19 ms | 27 to 28 ms | 7.2 to 7.6 ms |
| None | 0.19 ms | 24 to 31 ms | 7.0 to 8.1 ms |

So those naps had bought nothing. We kept 10 µs so that a nearly saturated node still naps during a trial.

## Turns on the beat, for the wrong reason

On the 32-core machine a request cost 70 µs at saturation, and on 8 cores 35. We blamed the load
generator's twelve threads: each reply wakes one on an idle virtual core, which is dear. If every edge began
its turns at the same instants, those threads would wake once a turn. It made no difference to CPU. It did
shorten the tail, in every pair below saturation, so it stayed. It came in with `ce6715c`. Nine
edges, 10,000 databases, one run of 12 s each:

| Writes a second | Each on its own | On the beat |
| --- | --- | --- |
| 9,000 | 1,258 a core-second, p99 9.0 ms | 1,324, p99 6.4 ms |
| 14,000 | 1,677, p99 23 ms | 1,677, p99 8.1 ms |
| 14,000, from five threads | 2,024, p99 153 ms | 1,796, p99 7.7 ms |
| 14,000, with turns of 1 ms | 1,770, p99 207 ms | 1,745, p99 9.7 ms |
| 18,000, saturated | 1,885, p99 224 ms | 1,886, p99 418 ms |

The right column also had 2.5 turns between syncs, not 3. Another machine of the same kind gave 22 to 53 ms
on the beat at 13,500, so that rate is at the edge of what these can take.

The real cause of the 70 µs was duller. **The two kinds of machine have different processors**, both called
"AMD EPYC": family 25 on the large one and 26 on the small. One region alone cost the same there, and
PostgreSQL is slower there too. What else we tried on it, at 13,500 writes a second:

| | Writes a core-second |
| --- | --- |
| As it is | 1,477, 1,528, 1,542 |
| Everything on 16 of the cores | 1,634, 1,599 |
| Each serving thread pinned to a core | 1,487, 1,578, with a p99 near a second |
| Huge pages | 1,516, 1,658 |

None was kept. Pinning probably failed because threads that an edge starts later inherit its one core.
