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
it. With more groups than nodes, both survivors would share a failed node's homes. That was not tried.
