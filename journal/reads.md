# Reads without a clock, and mostly without a round

## The problem

Six of seven requests are reads, and none may rest on a lease. Confirming the leader takes a message
to a follower and one back: two more wake-ups and four system calls, unless many reads share them.

## Options

| | Extra messages | Safe when clocks or processes stall |
| --- | --- | --- |
| A leader's lease | None | No |
| One round for each burst | Two for each burst | Yes |
| **The same, unless the forwarder vouches** | None for two reads in three | Yes |

A client picks any node of the region, so two requests in three reach a follower first. That
follower reads its own term after the request has arrived, and sends it along. If it is the leader's
term, then two of three members were still in that term after the request began, and no later leader
can have committed anything before it. That is exactly what a round proves. The order matters in one
place: a node shows a new term to its router before any message in that term leaves.

A write needs neither, as its own commit proves the same. Errors are reads too: `NOT_FOUND` and a
failed constraint wait like rows do.

## Waiting for what was seen

A read may see its database's uncommitted writes, so it waits for that database's last proposal. The
simpler rule, to wait for the group's last proposal, would make every read wait for some
neighbour's fsync.

## A deposed leader's writes

The usual answer is "unknown". But the node usually stays in the group, and within a moment sees
either its own entry commit or one of a later term, after which its own never can. So it keeps such
replies for two seconds. In the first case it sends the reply, and in the second it says that
nothing ran, and the router tries the new leader. A planned handover then fails no write.
