# Links and edges that fail only some of the time

Three faults went on failing requests while every edge was ready. Each has a case in `tests/cases/cluster`. In each, the
thing that the node tested was healthy, and the thing that it needed was not.

## A firewall that drops new connections

Open connections went on working, but a request or reply of over 512 KiB needs a second connection, and that could not be dialled.

| Option | Why, or why not |
| --- | --- |
| Dial every kind of connection ahead of need | It triples the sockets of 175 edges, and one that has closed still can't be replaced |
| Ask the peer to dial back | It fails if the firewall drops both ways |
| Send the large frame on Raft's connection | Heartbeats would wait behind it, which is why it has its own |
| Cut large frames into pieces | Calls, parcels, leases and abandonment would each need a second form |
| **Cut the second connection's bytes into pieces** | Chosen |

The second connection runs inside the first, with its own TLS and greeting, as a detour does inside a third node. So nothing above the dial
knows of it, and it serves copies and shipments too. At most eight pieces of 32 KiB are on their way, which bounds a heartbeat's wait.

That window also bounds the speed, to 2.6 MB a second at a round trip of 100 ms. A tunnel that stayed for good after one lost dial would
starve a region's shipping. So it is used only once a dial has failed or taken 3 s, and every 10 s it tries a socket and makes way if that opens.

## A link that loses large packets

A detour ended once the direct link had answered pings for a second, and pings are small. It now also needs a probe of 10 kB to be answered with
10 kB, on a connection of its own so that no heartbeat is stuck behind it.

That alone would leave it to chance whether a detour starts. A search for the leader is small too, and is answered as soon as the broken connection has been
replaced. So a node probes whenever Raft's connection to an edge ends, and seeks a detour if the greeting gets through and the probe doesn't.

Raft still takes no detour, so the member at the far end of such a link stays behind.

## An edge that stalls every few seconds

After a stall of 1.5 s it was healthy for a second, got its groups back, and lost them with their writes at the next. The test for slowness
wants 7 late windows in 20, and a stall makes only one, since the node counts windows by its own running time.

| Option | Why, or why not |
| --- | --- |
| Count every long gap between ticks | A pause of the whole machine, or of all members, would set every edge aside |
| Have the new leader keep the count | Each group would count apart, and forget it with its own leader |
| **Count a gap that is followed by another's election in a group that the edge led** | Chosen |

The first such stall costs nothing, as before. The second keeps the edge from leading for 15 s, and each later one doubles that. Any stall meanwhile starts
the time again, so an edge that goes on stalling never returns. It stays ready, and clients that talk to it still wait out its stalls.
