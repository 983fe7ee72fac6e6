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

We didn't find out why one kill in twenty still took a second. No answer was wrong and no acknowledged write was missing in any run.

## What changed

A dead process is not silent: its machine refuses the next connection. A follower now takes that refusal
as the leader's resignation, and campaigns in its turn. It needs no trust. If the hint is false, the other
follower still hears the leader and refuses the pre-vote.

Under load the follower whose turn comes first often has the shorter log. The other one now campaigns as
soon as it has turned that one down.

## What didn't

A silent cut still waits out 450 ms of silence, and **its worst case misses the second**. We didn't
shorten that. It is under five heartbeats already, and a needless election on a busy machine costs every
database in the group its cache. `dev cut` reaches each node at its next tick, up to 100 ms apart, and the
probe's pause adds another 100.

The other databases **miss their 20 ms** narrowly. With one of three edges gone, the other two carry all
the load, one of them with a cold cache, just as the requests that waited arrive together.
