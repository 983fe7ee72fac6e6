# Overload: holding instead of refusing

## The problem

Offered twice what it could take, an edge kept its throughput and made everybody wait for seconds.
[Refusing the excess failed](front-door.md#overload-a-design-that-failed), because a refusal costs nearly as much as
an answer and frees its connection for the next request. Holding a request costs nothing, and blocks that connection.
What was left to decide was when to hold, and whom. Holding one hot database was in the product until [refusals became cheap](#refusing-after-all). The gate for a whole
region, which the next two sections describe, failed and was removed. Commit 2345426 has it. What replaced it is
[a queue at the home](#a-queue-at-the-home).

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
is 1 ms and one stall changes little.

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

## How the gate failed

All figures are from development builds on a shared machine with a load average of 30 to 75, with
`--scenario overload --regions 1 --edge-threads 1`. Only the comparisons mean anything, and they are noisy.

The first wrong guess was that a thread with a queue of 1 ms is never idle. Work comes in batches, so it can have long
trips and still wait for its peers most of the time. That version served 8,700 requests a second against 42,000 without it.
The second version let the window shrink only while the thread was idle for under 7% of its time.

| Databases | Offered a second | Served, with and without | The light ones' p50, ms | Their p99, ms |
| --- | --- | --- | --- | --- |
| 2,000 | 70,000 | 26,800 and 33,500 | 64 and 215 | 1,475 and 1,556 |
| 2,000 | 112,000 | 33,700 and 39,400 | 13 and 346 | 2,228 and 1,352 |
| 2,000 | 112,000 | 26,800 and 46,000 | 113 and 234 | 2,802 and 840 |
| 10,000 | 63,000 | 27,500 and 41,100 | 260 and 97 | 2,195 and 457 |

It served less every time, and did nothing for the tail. No profile was taken. The likeliest cause is that the signal is
local: the busiest edge is kept full by what the others forward, so it shuts out its own clients, light ones too, while
the others hold nobody. We meant next to have each home tell the edges how late it is, and hold by home.

## A queue at the home

| Option | Outcome |
| --- | --- |
| A window on each edge for each home, moved by the delay that it sees | Dropped on paper. A home's own edge has the shortest path, so its window would grow until the others' had closed |
| The home reports its lateness, or a fair rate | Dropped on paper. It is still a control loop, and one that shrinks too far idles the home, as the gate did |
| **The edges send everything, and the home chooses what to run** | Built |

A client with a request out can't send another on that connection. So the front doors can read and forward all that
comes, and the only queue that grows is the one before the SQL. That needs no signal: each turn takes 48 calls, and the
thread never idles while one waits. The order is the gate's: one call of each database in a round, with eight rounds
saved up. A turn that has 48 calls or fewer, and finds the queue empty, doesn't touch it.

The size of a turn matters as much as the order. A forwarded write waits for about ten turns on three nodes, and the
256 calls that a turn used to take are about 10 ms of work. We chose 48 by that sum, and have no quiet runs that compare sizes.

`tidewater bench --regions 1 --databases 9000 --rows 30 --threads 6 --edge-threads 2 --scenario overload --rate 9000
--seconds 6`, once each, with data in memory, on a 32-core machine that other work kept at a load of 32 to 37. Offered
126,000 requests a second:

| A turn takes | Served a second | The light ones' p50, p99 in ms | The middling ones' p99 | Light requests dropped |
| --- | --- | --- | --- | --- |
| All that has come, in order | 78,800 | 47, 594 | 569 | 309 |
| **48, fairly** | 104,000 | 9, 25 | 27 | 0 |

That is only 1.2 times what the region served, and not twice, and the machine's noise may explain the gap in throughput.
At a load of 56, with one thread to an edge and 1.6 times what was served, the light ones' p99 was 305 ms. The generator's
threads then waited for a core for over a quarter of the time, and its light requests still queued for a dial behind the heavy ones.
With separate pools, at a load of 86 and `--rate 12000`, the region served 92,900 of 168,000 a second. No light request was dropped,
but their p99 was 283 ms. That machine couldn't keep up with half of the rate either, just before, so the target is not shown to be met.
A second such run served 85,700, with the light ones' p99 at 655 ms. In both, the stretch at half the rate served only 29,000 and 36,000
a second. We didn't find out why, so their `throughput_kept_percent` means nothing.

The queue can't help if the front door alone fills a thread, or if the flood has more than 16,384 requests out through
one edge, which then refuses light and heavy alike. Calls count the same whatever they cost. A separate quota of SQLite's
steps for each turn holds back a database whose requests are costly.

## One hot database

Its requests come through all edges and meet at one home, so the edges that forward them are not short of CPU. Each
edge therefore lets a database have 32 requests under way. A plain cap would let writers that wait for a lock shut out
the readers, and would throttle a far region. So a place lapses after 10 ms, and requests in an open transaction
need none. The price is that a database whose requests all take over 10 ms gets 3,200 a second through each edge.

In one pair of runs of `--scenario hot-workspace`, as noisy as those above, the others' p99 beside the flood was 7 ms
with the places and 31 ms without. The hot database was served 18,500 requests a second against 40,700, since its batches
are smaller. The others' p99 without a flood was spoilt by stalls in both runs, so it is not known whether it doubles.

With the queue at the home, four runs at 2,500 writes a second on a machine at a load of 63 to 103 took the others' p99 from 56 to 61, 87 to
72, 42 to 47 and 5.3 to 30 ms. Only the last had a quiet start, and it misses the target. None was profiled.

## The generator

This describes `hot-workspace`, and the `overload` of that time. The benchmark's usual pool is one queue for all workspaces, of 384 connections to a node. No server can favour light
workspaces through that, since held requests would fill it. The two scenarios give each workspace its own bound on
requests in flight, as `@libsql/client` does, and drop what falls due beyond it. Drops are reported. Light, middling and heavy
workspaces have separate pools. While they shared one, a light request could wait for a dial behind thousands of heavy ones.

## Refusing after all

With the direct protocol, a waiting request no longer blocks its client, so holding stopped nothing. A region that could serve 4,000 writes a second [served 2,300 of 8,000](loops.md), with waits of 20 s.
Reading the code showed four ways in which a flood made each request dearer. They were mended together, so we don't know each one's share.

| Cost | Now |
| --- | --- |
| A database's requests past 32 went to tasks to be held, and from there to the loop, encoded | Nothing is held. The home's queue is fair by itself |
| Calls that were put off by a spent quota were all looked at again in every burst | They stay in the fair queue until their quota has room |
| A refusal went through a task and the router | The loop answers it, with a body that is written once |
| The package shunned an edge that refused, and so had the request forwarded to the same leader | The refusal says `overloaded`. The package pauses, and stays with the leader |

### When

The plan was to serve the newest first, and refuse the old, once a queue had stood for 100 ms. On paper that fails two loads that are no overload. A crowd of 5,000 requests is gone in half a second, and most would have been refused.
Clients that each wait for a reply keep a queue standing for ever, and newest first starves the oldest of them.

So calls run in order until one has waited 2 s, or until 2,048 have stood for 200 ms and are not draining. The second rule is there because an app server has 900 requests out on a connection. Once those are all waiting,
its light workspaces wait in the client, where no server can help them. The deadline is the home's own, and nothing on the wire changed. A call that has waited out an election must not be refused for that.

### Where

The two gates above failed since they could idle the home. The door's window can't shrink by itself. Only the home's refusals narrow it, and those are of calls that the home had no time for. Each answer widens it by an eighth.
Asking the core directly whether a database has calls waiting would have needed no control at all, but works only where the door and the home share a thread.

### The size of a burst

The real app with 3,000 databases, on six cores, was offered 63,000 requests a second. One run changed the size every 3 s, on a busy machine, with one loop on each edge.

| Calls in a burst | Served a second | The p99 of the lighter half of the workspaces, ms |
| --- | --- | --- |
| 48 | 21,000 to 22,300 | 108 to 121 |
| 24 | 19,800 to 20,000 | 76 to 96 |
| 12 | 17,000 to 18,500 | 41 to 49 |
| 6 | 13,100 to 18,100 | 23 to 54 |

So a burst takes 16 calls during an overload, and 48 otherwise. With 16 throughout, `--rate 2500` offered 52,500 a second for 8 s. Of those 24,100 were served, counting repeats that got through just after the end, and no second had under 20,400.
The rate itself is 17,500, and the region kept a p99 of 10 ms only below it. The lighter half had a p99 of 45 ms and no failure. The second second after the end had a p99 of 5.6 ms. That is one run, and there is none yet with several loops.

The app servers of that scenario repeat a refused request for 0.5 s. With the package's default of 30 s, the repeats are a backlog of their own, and keep the region busy after the flood.

### What went wrong

- **A refused `BEGIN` let the statements behind it commit one by one,** on a WebSocket whose client doesn't wait for replies. The gap was old, but refusals had been rare. A tester found it within minutes.
  No server can tell such a statement from one that a pooled connection sends after it has seen the refusal. So the stream now takes none until it ends or begins a transaction, and Go's client, which is pooled and waits, is spared.
- **Writes that waited for a transaction filled their database's places,** and so its `COMMIT` was refused. Some places are now kept for transactions.
- **We struck `stop_region_stays_slow` from the known issues after one pass.** Its reads run on workers, 256 at once, where no deadline covers them. It failed in the next run, and is back.
- In one run, a stall of unknown cause made a region at 60% refuse requests for 2 s. With so short a `retryFor`, 9,000 failed that might otherwise only have been late.

## An edge that has given its groups away

A slow edge hands over in 2.5 s and still answers, so each app server sent it one more request for every database. The package now avoids an edge after 32 stale hints in a row, or a lost reply, until a reply names it as a leader.
In one run each of `--scenario slow`, the worst second after the first three had a p99 of 102 ms without that rule, and 11 ms with it.

`--scenario flap` misses its target of 3 s, since the second stall is felt as the first is. A first stall costs an edge nothing, and only the second shows it to be flapping.
