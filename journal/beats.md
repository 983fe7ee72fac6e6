# Reading clients on a beat

## The problem

At 13,000 writes a second, nine edges did a fifth less for each core than 0.2.0's. About 0.4 of each serving thread's
core was fixed, and we had put that down to waking up. But a thread woke only 1,400 times a second, and no wake-up costs
280 µs. Our explanation now is that each [turn](turns.md) ran all of a request's code, from the kernel's receive to its
send, for half a dozen requests and with cold caches. These virtual machines have no hardware counters, so that is
inferred from what helped.

Longer turns had been tried and rejected, because a read waits for three of them and a write for six.

## The idea

Only the first of those waits gathers a batch. The others delay a batch that is already whole. So one long wait can
replace all the short ones. Clients' sockets have an epoll set of their own, which is read every 2 ms, and peers' messages
wake the thread at once. The nodes keep the same beat by the wall clock. A beat's requests are then read and forwarded
together, run together and answered together, and each step's code is fetched once in 2 ms and not three times.

If two clocks disagree, or the network is slow, the steps fall apart and cost more wake-ups. No request waits for a
second beat because of it, except that a write may miss a sync.

The log is synced once a beat by a thread that keeps its own time. It tells nobody when a quick sync ends: the next
beat sends the acknowledgement along with its forwarded requests.

## The options

The default benchmark's cluster on an otherwise idle 32-core virtual machine (AMD EPYC family 25), at 13,000 writes a
second with one thread on each edge. One build switched between the settings, for 4 s each after 2 s to settle. So
"turns" is the old pacing as that build imitated it, and a few percent mean nothing. Each edge led one group. Unless a
row says otherwise, the beat was 2.1 ms and the sync started 1.2 ms after it.

| Setting | Writes a core-second | Write p50, p99, ms | Read p50, p99, ms |
| --- | --- | --- | --- |
| Turns of 0.7 ms | 1,557; 1,674 | 5.2, 8.3; 4.9, 7.3 | 2.6, 5.4; 2.4, 4.9 |
| Beats | 1,817; 1,889 | 4.4, 9.2; 4.3, 8.8 | 2.6, 6.2; 2.5, 5.9 |
| Beats, with riders | 1,834; 1,891 | 4.5, 12.2; 4.4, 19.7 | 2.6, 8.7; 2.5, 15.9 |
| **Beats, with steps** | 1,915; 1,989 | 4.4, 8.7; 4.4, 14.6 | 2.5, 6.1; 2.5, 10.2 |
| With steps and riders, as are all below | 1,985; 1,929 | 4.4, 10.5; 4.4, 9.5 | 2.5, 7.2; 2.5, 6.1 |
| **The sync 1.6 ms after the beat** | 1,949; 1,855 | 4.4, 7.2; 4.4, 7.3 | 2.5, 4.9; 2.5, 4.9 |
| Each sync's end wakes the thread | 1,714 | 4.1, 11.5 | 2.6, 7.4 |
| That, with two syncs a beat | 1,742 | 3.7, 6.2 | 2.4, 4.4 |
| Naps of up to 0.3 ms between steps | 1,905 | 4.5, 8.3 | 2.7, 5.6 |
| A beat of 1.7 ms | 1,821 | 3.7, 8.8 | 2.1, 5.8 |
| A beat of 2.6 ms, and the sync at 1.8 | 2,198 | 5.2, 8.4 | 2.8, 5.7 |

- **Steps:** a connection's task goes to the back of the queue after it receives and before it sends. So a batch does
  all its receives, then all its parsing, and later all its sends.
- **Riders:** an entry for the follower that had asked nothing waited for the next packet to it. Sends to peers were 9.5% of
  the profile, so we expected 5%, and got nothing that could be seen. It was taken out.
- A sync that starts too early misses writes that are still on their way, and they wait a whole beat.
- A longer beat is cheaper still, but lengthens the medians. We kept 2.0 ms with the sync at 1.5, a little under what
  was measured, because at 9,000 a second the reads' median was 2.4 ms against the turns' 2.3.

## At other rates

The same cluster and method, with steps and riders. Each cell has writes a core-second, and the writes' p99 in ms.
Where beats have two figures, the sync was 1.2 and 1.6 ms after the beat, and otherwise 1.2 up to 13,000 and 1.6 above.

| Writes a second | Turns, one thread | Beats, one thread | Turns, two threads | Beats, two threads |
| --- | --- | --- | --- | --- |
| 9,000 | 1,305, 7.1; 1,326, 7.0 | 1,498, 7.3 | | 946, 13.8 |
| 13,000 | 1,557, 8.3; 1,674, 7.3 | 1,985, 10.5; 1,949, 7.2 | 1,205, 8.8 | 1,482, 9.2 |
| 17,000 | 1,881, 467 | 2,136, 10.7; 2,051, 39 | 1,389, 10.5 | 1,547, 10.4; 1,539, 9.5 |
| 21,000 | | 2,306, 24 | 1,562, 11.8 | 1,647, 11.2 |
| 26,000 | | | 1,710, 17.5 | 1,801, 16.5 |

With the number of threads left to the edges, 31,000 a second gave 1,997 with a p99 of 22 ms. A run of 200 s at 11,700,
with its checkpoints, gave 1,781 with a p99 of 8.0 ms, and 40 ms in its worst second.

One region alone, with 9,000 databases and the sync at 1.6 ms:

| Writes a second | Threads | Turns | Beats |
| --- | --- | --- | --- |
| 5,000 | 1 | 1,837, 7.9 | 2,116, 7.2 |
| 7,000 | 1 | 2,276, 9.9 | 2,429, 25.7 |
| 14,000 | 4 | | 1,793, 9.3 |
| 20,000 | 4 | 1,983, 9.5 | 2,055, 10.5 |
| 24,000 | 4 | | 2,237, 55 |

So beats gain most where a thread is between half and nine tenths full. Near saturation they gain little, since
batches are large anyway, and in these two pairs the tail was worse.

## The second thread

We had hoped that beats would cut its cost to a third. It stayed at a quarter to two fifths of a core: it has its own packets
to each peer, and two cores now share every page and map. At 17,000 a second the old rule woke it where one thread
would have left the edge at 0.86 of a core, which cost a quarter of the figure and brought the p99 from 20 ms to 9.5. Now a lone thread must pass 97%,
and the second sleeps again once one would stay under 85%. That trades the tail for CPU in a narrow band of load.

## As kept, against 0.2.0

`f9f992f` and 0.2.0 ran side by side, one region each, once for 12 s. The machine was busy with other work (family 26), so
they had real-time priority, and their folders were in memory. Only the comparison means anything.

| Traffic | Build | Writes a core-second | Write p50, p99, ms | Read p50, p99, ms |
| --- | --- | --- | --- | --- |
| Plain, 2,500 a second | 0.2.0 | 1,717 | 3.5, 5.2 | 2.1, 3.2 |
| | Beats | 2,097 | 3.6, 5.1 | 1.7, 3.6 |
| ORM, 1,500 a second | 0.2.0 | 1,160 | 3.6, 5.3 | 2.2, 3.3 |
| | Beats | 1,244 | 3.6, 5.1 | 1.8, 3.4 |

A write waits one and a half beats however quick the disk is, so with syncs that cost nothing its median is no better.

## Outside the source

Three clusters of one region ran at once on a busy machine (family 26), at 2,500 writes a second each, for 12 s. The
figures are each edge's serving thread, in cores.

| Build | Turns | Beats |
| --- | --- | --- |
| As released | 0.464 | 0.416 |
| Profile-guided, for our Rust crates but not for SQLite | 0.426 | 0.397 |
| With its code copied to huge pages | 0.471 | 0.413 |

A profile-guided build gains 5 to 8%, and gains less with beats, which fits the explanation above.
`cargo install` can't train, and a stored profile is keyed by mangled names, so it goes stale with each compiler and change.
So `scripts/release` trains on the benchmark each time, at the price of building our crates twice. It leaves out SQLite,
which another compiler builds, and analytics, which the training hardly reaches and would be compiled for size.

## What is left

The servers' CPU at 13,000 writes a second is 85% serving threads, 8% the log, 4.5% lake and store, and 2.6% checkpoints.
Within one region's edges at 4,000 a second, with 33,000 databases and before steps, callees included:

| Part | Share | Why it stays |
| --- | --- | --- |
| The kernel's send and receive for the client | 21% | One of each for a request, while each is its own HTTP/1.1 exchange |
| The kernel's sends and receives for peers | 12% | Two requests in three arrive at a node that doesn't lead their database |
| Going to sleep and waking | 5% | About two sleeps a beat |
| The gateway and router, with JSON | 14% | Parsing is 2.8% and finding the name 2.4%, mostly waiting for memory |
| SQLite's `step` | 10% | A quarter of it is fetching cold pages, and 1.7% is planning again |
| Applying entries | 3% | Each member does it |
| Encoding replies and decoding calls, local or not | 1.5% | A third are local, so a second path for those would save about 1% |

Nothing else of ours reaches 2%. With one thread saturated this machine gives about 2,300 writes a core-second, and
PostgreSQL gave 926 on one like it. Four times that needs a request to cost three fifths of what it does then, and the kernel
alone takes about two fifths. Clients that put several requests in one packet would do it, but that is a change to the traffic.
