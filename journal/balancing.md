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

## Members

Placement is one function from the catalog's layout and who is up to the members that each group
should have. Founding, replacing, draining, evacuating and reopening are all the same function with
different nodes allowed, and its tests run it until it asks for nothing more. Adding a fourth edge
to three takes two changes of members, and then each is in three groups.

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
