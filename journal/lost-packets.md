# An edge that loses packets stands aside

## The problem

With 5% of its packets lost, an edge [stayed in service](stopping-and-slow-nodes.md) and its clients saw a p99 of 230 ms. With a wrong MTU it
stayed ready and failed its writes, since heartbeats are small.

## Options

| Option | Why, or why not |
| --- | --- |
| Late round trips | Tried, and missed: on a busy link TCP repairs a loss at once |
| Probes by UDP | Operators have opened only TCP ports |
| The kernel's count of retransmissions alone | An idle link loses about one packet a second at 5%, which can't be told from chance in time. And an edge that has stood aside is idle |
| **That count, with probes while a link is in doubt** | Chosen |

Only a sender sees a loss, so edges tell up to eight neighbours in their region what they see, five times a second. Those notes have a connection of their
own, since one large packet that is always lost blocks all behind it. Above 0.5% of loss, an edge sends each neighbour about 250 small packets a second, and
five probes of 10 kB. It stands aside, as a slow edge does, if most of its links lose 2% and two of those neighbours have measured their other links to be clean.
That they have merely seen no loss would not do: when loss begins everywhere, the first to notice would blame itself.

## Figures

Three idle edges ran in network namespaces on a busy machine, under `promise_edge_that_loses_some_packets_stays_in_service`. `/ready` failed 2.1 s after 5% of
what one edge sent began to be dropped, and 2.5 s for what it received, in one run each.

Not covered: loss only towards clients or other regions, and regions of under three edges. The judge has a seeded test of its own, and the whole cluster's
simulation doesn't run it, as that has no TCP.
