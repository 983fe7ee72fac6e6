# Using every core

## The problem

An edge of 0.2.0 ran all its SQL on one thread. Three 8-core machines saturated below 6,000 writes a second with
six cores idle on each. But a thread is nearly twice as cheap for each request when it is busy, so simply
spreading the work would have halved the figure that matters most. The number of threads has to follow the load,
and within a fraction of a second, because a peer's death adds half as much again.

## The options

| Option | To wake a core | At low load | What stays serial |
| --- | --- | --- | --- |
| Shards that share nothing, with databases moved between them | Copy databases, through the catalog: minutes | As one thread | Nothing |
| The same shards, always all in use, as tasks that change threads | At once | A log and a sync for each shard, at about one write a sync | Nothing |
| One log, with groups spread over worker threads | At once | Many times more groups, each with its heartbeats, shipments and share of a release | The log |
| tokio's work stealing, with surplus workers held in their park hook | At once | As one thread | All SQL |
| **One core behind a lock, with SQL on snapshots beside it** | Move some connections | As one thread | Dispatch, Raft and applying entries |

The second (`2abc2ce`) and the last (its parent, `082ba72`) were built. The fourth was dropped on paper: a worker
that is held in the hook still counts as searching, so tokio would wake nobody else for work from the log's thread.

One region on a 32-core machine, `--databases 9000 --edge-threads 4 --seconds 15`, twice each, alternately:

| Writes a second | Design | For each core-second | Write p50, ms | Write p99, ms |
| --- | --- | --- | --- | --- |
| 4,000 | Shards | 716, 696 | 4.5, 4.6 | 6.7, 8.4 |
| | **One core** | 1,075, 1,075 | 4.5, 4.5 | 6.7, 6.8 |
| 20,000 | Shards | 1,601, 1,596 | 10.9, 8.8 | 173, 69 |
| | **One core** | 1,746, 1,769 | 7.7, 7.7 | 94, 79 |

We expected shards to win at the high rate, having no lock. They pay for four logs, and for calls that cross
threads. The trial had no way to put a shard to sleep, so its low rate is the worst case for it.

## When is a thread full?

The first rule woke a thread at 82% load, and let one sleep if the rest would stay under 72%. That was a wrong
guess. On slow hosts a thread is 70% busy at well under half of what it can take, because about 0.4 of a core goes to
waking up for each turn, whatever the turn holds. So a spike woke a second thread, whose own overhead then kept it
awake. That is why the table's 4,000 a second cost 3.6 cores, and why 4,333 a second on 8 cores gave 1,210 writes a
core-second against 0.2.0's 1,377 to 1,595. Now a thread wakes at 92%, and the plan counts a quarter of a core as
saved for each one that sleeps. [Beats](beats.md#the-second-thread) moved both figures again.

## How the kept design works

- **A request stays on its thread.** The thread that reads it forwards it over a connection of its own, and the
  reply comes back there. On the leader, the thread that reads the call also runs its SQL. Only the news that an
  entry has committed crosses threads. With shards, three calls in four cross twice.
- **Snapshots were there already.** Slow reads ran on a clone of the database's view. A short request now does the
  same, a burst at a time, so the lock is taken twice for a burst and not for each request.
- **A write is a rehearsal.** It comes back as an outcome with its basis: the position, the apps' versions and the
  permission to write that it saw. The call is then dispatched again from the top, so every check of seals, fences
  and tokens runs again, and only the engine's run is skipped, if the basis still holds. Taking the database's lock
  for the run was the other choice. It would queue every second write to a hot database behind a thread's whole burst.
- **A second write in one burst stops early.** It is run as if the database were locked, so one hot database costs a
  failed start for each write and not a whole second run.
- **Connections move, and data doesn't.** A connection's future is spawned on another runtime between two polls, and its
  socket registers there at its next use. A peer connection's writer used to be a task of its own. It had to join its
  reader's task, since a socket that two threads register in turn loses wake-ups.
- **Load starts from CPU time.** Counting all waiting as work would make a contended lock, or a busy machine, wake ever
  more threads. But CPU time alone [was wrong too](#a-full-thread-that-shares-its-core).

The simulation runs half of all requests as such bursts, with delays of up to 13 ms, and catches the planted
`keep-stale-rehearsal` within a few dozen seeds. The fault run changes the number of threads at random every 50 ms.

## On real machines

Three 8-core edges with TLS and tokens, one lake node and four generators, 4,000 databases, one run of 12 to 20 s at
each rate. The new build is `a36c4e8`, before packs. Latencies are the median generator's.

| Offered writes a second | 0.2.0: served, and write p50, p99 in ms | New: served, and write p50, p99 | Threads, and cores on each edge |
| --- | --- | --- | --- |
| 4,000 | 4,000; 14, 82 | | |
| 6,000 | 5,360; 1,000, 2,000 | 6,020; 15, 27 | 2 or 3; 1.4 to 1.7 |
| 12,000 | 3,740; 6,100, 6,900, and the rest refused | 11,990; 30, 63 | 4; 2.6 to 2.8 |
| 16,000 | | 15,900; 35, 185 in one run, and 39, 345 in another | 4 or 5 |
| 20,000 | | 17,900; 130, 2,400 | 4 or 5; 2.9 to 3.6 |

With packs, huge pages and the later rule for waking (`4fc9c87`), the same machines gave 14 and 35 ms at 6,000, 26 and
89 at 12,000, and 33 and 156 at 16,000, where the worst generator's p99 was 598. An edge used 1.7 to 2.4 cores at 12,000.
So fuller threads saved a quarter of the CPU there, and lengthened the tail.

The target of 30,000 under 30 ms is missed. These machines' network is a tunnel in one process on each, which used
70% of a core at 6,000 and about 90% at 20,000, and the waits rose with it. No serving thread passed 70%, and no edge
used over 5.5 of its 8 cores, the tunnel included. So we believe that the tunnel set this limit, but have no run
on a plain network to show it.

## A full thread that shares its core

Three-core edges on real machines queued for seconds while a fifth of each machine was idle. Our first guess was the
generators, and two of them were indeed short of CPU. With more generators the queues stayed. Then the kernel's figures for
the first serving thread showed 7.1 s of running and 2.4 s of waiting for a core in 9.5 s. So it never idled, and yet it used
only 75% of a core, well under the 97% that wakes another. `tidewater_serving_threads` stayed at 1 for seconds on end.
One machine with 32 cores can't show this, because there a thread has a core to itself.

| Option | Why, or why not |
| --- | --- |
| A lower threshold | It would wake threads early on every machine, which is what costs a fifth for each core |
| Add the kernel's count of time spent waiting for a core | It leaves out time that the host gives to other virtual machines, which was up to a tenth here |
| Count all the time outside the runtime's wait as work | A contended lock would wake threads without end, and polling for more work would count as idle |
| **CPU time over CPU time plus idle time, but at most 1.5 times the share of a core** | Chosen. It reads the thread's CPU clock twice for each wait |

The test of whether a late node is merely busy still goes by CPU time, since a starved leader must hand over.

These are single runs of 60 s on the same machines, six minutes apart, with TLS and tokens and six reads to a write.

| Three 3-core edges, offered | Before: served, and write p50, p99 in ms | After |
| --- | --- | --- |
| 6,900 writes a second | 5,420; 2,200, 7,600 | 6,850; 1,500, 4,000, as a backlog from the first second drained |
| 5,400, on three other machines | 5,240; 61, 1,770 | 5,400; 23, 106 |

The hosts' own load changes from minute to minute, so some of that may be luck.

## What is left

- A group's log, its entries' applying and a cold database's loading are still serial, and so are the later requests
  of an interactive transaction. We estimate a tenth of the work, which would stop the gain near eight threads. More
  than five were not measured.
- A write crosses threads twice while several serve, and each crossing waits for a turn. Four threads carried
  24,000 writes a second, where one saturates at 8,700, but with a p99 of 16 ms. Shorter turns for the first thread were not tried.
