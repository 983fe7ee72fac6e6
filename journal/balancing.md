# Balancing groups, leaders and databases

## The problem

A leader runs all of its group's SQL on one thread, so a region's capacity depends on leaders being
spread and on groups being equally busy. Nodes come and go, and a few databases turn hot.

## How many groups

| Option | Balancing is | Against |
| --- | --- | --- |
| Many small groups for each edge | Handing over leadership, which copies nothing | Heartbeats, confirmations and lake reports are paid by the group. Batches get smaller. Two hot databases in one group still can't be parted |
| **One group for each edge** | Moving databases, which exists anyway | A move pauses its database. When a node dies, one survivor leads two groups |

This was chosen by reasoning, and the first option wasn't built.

## Two groups for each edge

With one group, a survivor's load doubles when an edge dies, so a region could be run at only half of what it can take.

| Option | Against |
| --- | --- |
| Move half of the databases after the failure | Copying takes minutes, just when there is no room for it |
| Have the other survivor hand over its own group | That only swaps who has two |
| **Two groups for each edge, with their second and third members swapped** | Twice the shipments and entries |

The second member campaigns first. But the third wins if its log is longer, and one survivor still got both groups in three of four
kills of a cluster that was already behind. So a leader now hands over to any healthy member that is listed before it, and
not only to the first. That costs the group a second cold cache.

We guessed that the cost would be nothing, since batches are by peer and not by group. At 2,000 writes a second, with one
thread to an edge, three pairs on a loaded machine gave 1,549, 1,413 and 1,466 writes a core-second with one group, and 1,335,
1,173 and 1,436 with two. Counting system calls showed an eighth more sends. Each group asked its own quickest follower
to confirm reads, and the two often differed. Now a node's groups ask the same one, and have the same followers.
Two more pairs, of builds that differed in other ways too, then gave 108,000 and 119,000 sends in 4 s with one group, and
105,000 and 109,000 with two. They did 1,626 and 1,718 writes a core-second against 1,592 and 1,634, so 2 to 5% may remain.

A region that an older version stored gets its further groups when it starts, and balancing fills them. A plan used to hold
one shift for each 15 s, and stop at a gap of half the mean, which would have left the new groups with a quarter. It now
levels all the groups at once. A spanning region keeps one group for each edge, as its homes fail over abroad anyway.

## Members

Placement is one function from the catalog's layout and who is up to the members that each group
should have. Founding, replacing, draining, evacuating and reopening are all the same function with
different nodes allowed, and its tests run it until it asks for nothing more. Adding a fourth edge
to three takes four copies of groups, and then each is in six.

A node that is merely down is never replaced from another region: that would copy a region's data
abroad, over slow links, because of a reboot that ran long. Only a region left with fewer than three
edges by an operator borrows.

## Databases

One score that mixed load and size would move a hot database to fix a size gap, and then move it
back. So there are three measures, and each moves only what matters to it: the busiest for load, the
largest quiet ones for size, the smallest quiet ones for count. A database larger than the amount to
shift is left alone, so a single hot one doesn't circle the region. The thresholds are judgement,
not measurement: they are set high, because a needless move is a pause that a user sees.

"Quiet" first meant under one request a second. In the first test, 240 databases each took about two,
so an added node got nothing at all. It now also covers any that is no busier than its group's mean.

## A check with hot databases

Six databases of one group were each read about 160 times a second, in a region of three groups. The
groups' requests a second went from 0, 0 and 853 to 339, 332 and 339 within 70 s, in three shifts
that moved four databases. No request failed.
