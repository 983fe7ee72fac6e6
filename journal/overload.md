# Overload: holding instead of refusing

## The problem

Offered twice what it could take, an edge kept its throughput and made everybody wait for seconds.
[Refusing the excess failed](front-door.md#overload-a-design-that-failed), because a refusal costs nearly as much as
an answer and frees its connection for the next request. Holding a request costs nothing, and blocks that connection.
What was left to decide was when to hold, and whom.

## When

These were weighed on paper, and only the last was built.

| Signal | Why not |
| --- | --- |
| A fixed number in flight | Thousands are normal during an election or towards a far region |
| The latency of replies | A slow disk, a lock or distance looks the same as overload, and holding then loses throughput for nothing |
| The share of a core in use | Threads are kept at 70 to 80% on purpose |
| A task's trip through its thread's queue | |

The trip is the delay that each hop of a request suffers from a lack of CPU, and from nothing else. A forwarded read
makes about a dozen, so a trip of 1 ms leaves room under a p99 of 50 ms, and still makes batches as large as the
longest paced turn does. Each trip moves the window by a sixteenth, up or down, so it settles where the median trip
is 1 ms and one stall changes little. A thread with a queue of 1 ms is never idle, which is what keeps throughput.

A window was chosen over a rate for each database. With a rate, the requests that are already asleep keep the old one
for a second or more, and the control would swing.

The signal is local. If one edge's homes are overloaded by what other, idle edges forward to it from many
databases, those edges don't notice, and the queue forms at the home as it used to.

## Whom

Databases with requests waiting take turns, and any database may start one request a round without waiting, with eight
saved up. That is max-min fairness, and needs no estimate of any rate. The sampled rates of `top` were the first idea, but
they take seconds to form, and can't tell 10 requests a second from 20 among thousands of databases. Counters by
hash were ruled out too: with thousands of heavy databases, a sixth of the light ones would share a counter with one.

Each thread has its own rota, so threads don't contend. It exists only while the thread is overloaded. Until then
a request pays for one counter, and every 256th for a timed trip.

## One hot database

Its requests come through all edges and meet at one home, so the edges that forward them are not short of CPU. Each
edge therefore lets a database have 32 requests under way. A plain cap would let writers that wait for a lock shut out
the readers, and would throttle a far region. So a place lapses after 10 ms, and requests in an open transaction
need none. The price is that a database whose requests all take over 10 ms gets 3,200 a second through each edge.

## The generator

The benchmark's usual pool is one queue for all workspaces, of 384 connections to a node. No server can favour light
workspaces through that, since held requests would fill it. The two scenarios give each workspace its own bound on
requests in flight, as `@libsql/client` does, and drop what falls due beyond it. Drops are reported.
