# Failover under load

## The problem

A killed or cut-off leader's databases should take writes again within a second, at 70% of the rate that
the cluster can take, and other databases should keep a p99 under 20 ms. It had only been measured at
1,000 writes a second.

## Method

`cargo run --release -p tidewater-edge --example disturbances -- BINARY kill 10 5500`, and `cut`. Three
edges on an 8-core virtual machine take 5,500 writes and 33,000 reads a second from `tidewater bench`,
which audits homes and lake afterwards. Three edges there keep the limits up to 8,000 or 9,000. Each round
fails one leader for 2 s. Probes of their own write to one of its databases, and to one that only
loses a follower. A probe that gets an error waits 100 ms before it tries again, and that is counted.

| | The longest wait of a round: median, worst of ten | The other database's p99 |
| --- | --- | --- |
| Killed, before | 519 ms, 1.0 s | 24 ms |
| **Killed, after** | **209 ms, 239 ms** | 22 ms |
| Killed, after, at 6,000 on another host | 248 ms, 1.0 s | 32 ms |
| Cut off, before | 753 ms, 1.1 s | 26 ms |
| Cut off, after | 792 ms, 1.3 s | 33 ms |
| Cut off, after, at 6,000 on another host | 655 ms, 1.2 s | 33 ms |

One kill in twenty still took a second: see [below](#where-the-time-went). No answer was wrong and no acknowledged write was missing in any run.

## What changed

A dead process is not silent: its machine refuses the next connection. A follower now takes that refusal
as the leader's resignation, and campaigns in its turn. It needs no trust. If the hint is false, the other
follower still hears the leader and refuses the pre-vote.

Under load the follower whose turn comes first often has the shorter log. The other one now campaigns as
soon as it has turned that one down.

## What didn't, at first

A silent cut still waits out 450 ms of silence, and its worst case missed the second. We didn't
shorten that. It is under five heartbeats already, and a needless election on a busy machine costs every
database in the group its cache. `dev cut` reaches each node at its next tick, up to 100 ms apart, and the
probe's pause adds another 100.

The other databases missed their 20 ms narrowly. With one of three edges gone, the other two carry all
the load, one of them with a cold cache, just as the requests that waited arrive together.

## Where the time went

We lined up each slow probe with the nodes' logs, and sampled the new leader's thread.

| Seen | Cause | Cure |
| --- | --- | --- |
| A leader was elected 0.5 s after a cut, and a write waited 1.2 s | Thousands of requests shared one search through a lock, and left it one for each turn of a busy runtime | Writes hear of the leader at once. Reads still go one by one |
| Other databases waited 25 to 65 ms at the election | The new leader replayed its busiest databases' changes on the serving thread, while the idler gateway sent it all that had waited | A replay of over 128 changes goes to another thread, and a gateway retries 16 calls at a time |
| Not seen in these runs, but a seeded test shows it | Two pre-votes that cross are both granted, and the vote then splits, which costs 600 to 750 ms | The member with the shorter log or the higher id gives way |
| A killed leader is replaced only after 85 to 400 ms | Probably the kernel, which frees a process's memory before it closes its sockets. Not sampled | None |

The split vote and the lock can each explain the kill that took a second. We never caught it again, so
can't say which did. No timeout was changed.

At 5,500 writes a second on two machines, A and B:

| | Rounds | A round's longest write: median, worst | Longest read | The other database's p99 |
| --- | --- | --- | --- | --- |
| Killed, before, A | 15 | 245 ms, 669 ms | | 26 ms |
| **Killed, after, A** | 30 | 292 ms, 430 ms | 623 ms | 23 ms |
| **Killed, after, B** | 30 | 337 ms, 456 ms | 1.0 s | 31 ms |
| Cut off, before, A | 12 | 616 ms, 1.2 s | | 25 ms |
| **Cut off, after, A** | 30 | 590 ms, 661 ms | 957 ms | 24 ms |
| **Cut off, after, B** | 30 | 614 ms, 659 ms | 1.2 s | 36 ms |

No answer was wrong, and the logs show no election beyond each round's failover and handing back.

The other databases **still miss their 20 ms**, over the 2.5 s around a fault. Two runs of 12 rounds on A
gave 17 ms, but the longer ones didn't. The new leader has twice its usual homes, half of them cold, and
its thread stays full until the waiting reads are done. Retrying only three reads at a time gave 19 ms on A
and 29 on B, with reads waiting up to 1.6 s, and would be far slower for a group that spans regions. We left
it. What follows took it up again.

## Why the others waited

At 2,500 writes a second, a kill took the others' p99 from 8 to 100 ms. There were four causes, and two were the benchmark's.

| Cause | How we knew | What was done |
| --- | --- | --- |
| Requests sent to the dying edge hang until the kernel has freed its memory and closes its sockets | About 440 failed in each run, which is over 1% of a second's requests, so they were the p99. The longest took 19 to 283 ms | No survivor can help them. They are now reported apart, as `failed` and `longest_failure_ms` |
| Requests that wait for the election fill the generator's 384 connections to each edge | By arithmetic: 0.2 s of a third of the traffic is 1,170 requests | The scenarios open up to 4,096, as a balancer would. An app with a small shared pool would still see this |
| One survivor took all the homes, and so twice its load | `homes_led` | [Two groups for each edge](balancing.md#two-groups-for-each-edge) |
| Nearly every request to the new leader loads its database, on the serving thread | The samples in the last section | For its first 5 s a leader does at most one such load in 2 ms. The rest go to workers, eight to a job, which also read the first 40 pages |

Keeping followers' caches warm was the other way to cure the last. It would make every member apply every change to its
pages, at all times, to save a second after a rare event. It was not built.

So the figures before and after are not of the same thing. These runs are from a 32-core machine that other work kept at a
load of 34 to 110, with `--regions 1 --databases 9000 --scenario kill --seconds 12 --each-second`, and data in memory. An
early form of the change sent all loads of the first 5 s to workers.

| Writes a second | Loads | p99 before, ms | The others' p99 in the first second | Their worst tenth of a second in it | Writes paused for |
| --- | --- | --- | --- | --- | --- |
| 2,500 | On workers | 7.1 | 8.8 | 11 | 34 ms |
| 2,500 | On workers, without huge pages | 5.0 | 19 | 26 | 276 ms |
| 2,500 | As kept | 13 | 767 | | 207 ms |
| 3,000 | On workers | 88 | Over 2,000 | | 159 ms |
| 5,000 | As kept | 2,374 | 1,651 | | 535 ms |
| 2,500 and 3,000 | On the serving thread | 547 and 832 | Over 1,000 | | 245 and 223 ms |

In the last three rows the cluster was behind before the kill, and in the one above them for 6 s after it. Where we looked, its threads waited for a core for as long as
they ran. So those rows say nothing about the change, and **what the workers gain by themselves is not measured**. The first run also had
a p99 of 364 ms five seconds after the kill, which we didn't trace. With huge pages the dying process closed its sockets in
19 and 53 ms on the better runs, and without them in over 200.

Three more runs at 2,500, as kept, at a load of 73 to 95, paused writes for 49 to 82 ms. The others' p99 was 12 to 22 ms before
the kill, and 566, 1,043 and 1,776 ms in their worst second. In the two with a timeline, that was the second after the first. We
suspected the loads, and sampled the best of the three over those seconds. The survivors' serving threads ran for 46% of the time and
waited for a core for 28 and 37%, and the generator's waited twice as long as they ran. The profile was that of ordinary
traffic, with no load and no page fault among its 14 largest entries. Since a thread's load is its CPU time, a starved one wakes no other.
So we put these misses down to the machine, and **the target for the others' p99 is not shown to be met**.

## On the real app

`tidewater bench --traffic app --databases 600 --scenario kill` ran seven times, at 500 and 1,000 writes a second, on a machine with up to three times as
much work as cores. No request failed. In six runs the longest write took 0.08 to 0.32 s.

**In the seventh it took 3.2 s.** That is how long an edge waits, after it has forwarded a write to a leader that vanishes, until the write can no
longer land. A write with a key is now repeated at once. If that reply shows a changed row and no error, the key is stored and the first attempt can't
land. After any other reply the edge waits as before, and asks again.
With `--stock-clients`, which have most writes forwarded, the longest write went from 3.9 s to 0.09 s. That is one run each, and the first was also starved of CPU.

**The others' worst second still misses 30 ms**: it was 55 to 227 ms, where the p99 before was 9 to 100. In the quietest run they waited 40 to 80 ms for the
150 ms after the election. Each survivor had one serving thread awake, three quarters full before the kill and nearly full after it, and no second one woke
within 350 ms. Evicting pages took 17% of that thread. We tried the longest beat, with and without a further thread, from the moment that a node takes over a group.
The machine was too busy to show any effect, so that was not kept.

An edge now looks for a new leader after 1 ms, and then less and less often, where it always waited 25 ms. What that gains in a handover was too small to measure here.
