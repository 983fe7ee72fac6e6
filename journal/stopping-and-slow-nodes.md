# Stopping, coming back, and being slow

## The problem

Three everyday events hurt more than a crash did. On SIGTERM an edge dropped the requests that it held. An
edge that came back was handed its group after a second, and clients at once, which gave a p99 of 1.7 s. A
leader that was starved of CPU kept leading, at a median of 180 ms. And no balancer could follow `/ready`:
it read the catalog, so an outage there would have taken out every edge in the world.

The choices below rest on reasoning and on tests of behaviour. The options that lost were not built, so they
have no figures.

## Stopping

| Loss | Cure |
| --- | --- |
| A balancer sends to a port that has closed | `/ready` fails 2 s before anything else changes for clients |
| A client sends into a connection as it is closed | For 0.5 s replies say `Connection: close`. Only then are idle connections closed |
| A handover rolls back open transactions | It waits for them, and holds back only the requests that would open another |
| A far peer's write is on its way as the process ends, and its outcome is then unknown | The node's last frame says that it took no call that it hasn't answered, so the peer sends those elsewhere |

We first meant to say `Connection: close` from the signal on. Every request of the notice would then have paid
for a TLS handshake, on a node that is still carrying its full load.

The wait for transactions holds for handing back too, or the second half of each restart would fail them.
Only a stop also waits for slow statements. They are run again by the next leader, so they lose only time,
and a busy node always has one.

A WebSocket has no way to say "this reply is the last". The node waits for 50 ms of quiet with no transaction
open, and its close code says that what is unanswered didn't run. A client that never pauses sees one error.

## Who is slow

A late round trip has two ends.

| Option | Why not |
| --- | --- |
| The leader times its commits | It can't tell itself from its followers, and on a machine where all are slow the group would go round and round |
| The node times its own timers, or reads the kernel's wait for a CPU | It sees no lost packets |
| Followers depose a leader that they find late | That is an election, which fails requests, and a slow follower would start them too |
| **Each node reports how often its best link was late** | Chosen |

The node at fault has no good link, while the other two have each other. So one rule covers CPU and network,
and when all are slow none stands out. Raft's batches already carried round trips, and gained one byte.

It counts windows of 200 ms with a round trip 50 ms above the link's best, and not a mean. Loss shows only in
the tail, and one long pause should count once. Slow is 7 windows of 20, while most peers have 2 or fewer. A
node that has been set aside reports the worst score, so in a group of three a second can't follow it.

A window in which the process [was busy](busy-is-not-sick.md) doesn't count. Otherwise a heavy workspace would chase its group
from node to node. A node without clients may look well again, so probation is 30 s and doubles, once.
It first doubled up to ten minutes. The simulation then found a node that a storm had slowed three times, and
that still refused to lead 90 s after the storm.

Not covered: a node that is less than 50 ms late, a slow disk, and a slow node with only one living peer.

### Round trips don't show lost packets

The seeded simulation makes each lost packet stall its link for 200 ms, and there the leader hands over. **Real TCP
doesn't behave like that, and the target is missed.** We ran three edges with TLS and tokens in a network namespace, at 1,500
writes a second under `tidewater bench --url URL --scenario watch --each-second`. iptables dropped 5% of the packets that
one edge sent. In two runs, of 14 and 17 s, it stayed ready and went on leading, and each second's p99 was 210 ms at best and 2 s at worst.

| In the shorter run | |
| --- | --- |
| Packets dropped | 5,800 |
| Retransmissions on each of its two busy connections to peers | About 600 in 13 s |
| Fast retransmissions, on all connections | 1,351 |
| Probes for a lost last packet | 4,172 |
| Timeouts, and lost handshakes | 376 and 69 |

A busy link has a next packet, which exposes the loss at once, so we believe that Raft's round trips were seldom 50 ms late. A
reply to a client has none, and waits 200 ms for the probe. So the harm is where the rule doesn't look. The signal to
try next is the kernel's count of retransmissions on each connection to a peer, from `TCP_INFO`. Even then, the edge has to
fail `/ready` for its clients to gain. [That has since been built](lost-packets.md).

The longer run began with a kill, a return and a rolling restart. The kill failed the 38 requests that were in flight, the
edge was ready and leading 1.7 s after its start, and the restart failed none. No answer was wrong. This was one
machine at a load of 56 to 83, so its p99 of 5 to 230 ms around those events says little.

### On real machines

One run of 150 s at `db7bf7e`: three 3-core edges with TLS and tokens, 9,000 databases, and 4,000 writes a second from
`--scenario watch`. That is about 60% of what three such edges can take, and so about 90% of what two can. No answer was wrong.

| Event | What happened |
| --- | --- |
| Before any | The p99 was 312 ms over the first half minute, which includes a cold start. Later calm seconds had 28 to 90 ms |
| An edge is killed for 20 s | 253 requests had an unknown outcome and 1,937 were refused, all before the watch began 2 s later. The survivors then queued, and nearly every second's p99 was 0.3 to 9 s, for all databases alike |
| It returns | It was ready and leading within 3.3 s of its start. The queues were gone 2 s later |
| A rolling restart | No request failed. Each edge was out for 6 s, and the worst second's p99 was 7.7 s |
| One edge loses 5% of its packets, for 60 s | It stayed ready and went on leading. The usual second's p99 was 230 ms |

So at this load the targets for a kill, a restart's waits and lost packets are all missed. We took no profile. The likely cause of
the first is plain capacity: "70% of what the cluster can take" is 105% of what two edges of three can.

## Coming back

A node takes clients and leadership once it has been level with all its groups for a second. The catalog's
group doesn't count. HAProxy then ramps its share up over 10 s. Its cache of pages is still empty when it begins to
lead, since followers keep none. Filling one ahead of the handover would need views that follow the log, and
has not been tried. Its first loads [go to other threads](failover.md#why-the-others-waited) instead.

## Sharing a dead edge's homes

Each edge now leads [two groups](balancing.md#two-groups-for-each-edge), which different edges take over.
