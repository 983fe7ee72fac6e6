# Working in turns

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

## That was probably the wrong call

All of this was tuned with three edges on 8 cores. The default benchmark has nine on 32, and there they
use 8 to 9 cores whether they take 5,000 writes a second or 13,000: about 160 to 230 µs a request at the
lower rates, against 50 at saturation. Each node then sees 4,000 to 6,000 requests a second, too few to nap.
That run gave 0.78 times PostgreSQL's figure. The recent peak, or a rule on the rate of arrivals, should
be tried again on that layout before anything else, along with finding its stalls of 100 to 250 ms.
