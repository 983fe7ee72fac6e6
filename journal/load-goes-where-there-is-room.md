# Load goes where there is room

## The problem

At [the whole peak](whole-peak.md#a-full-edge-stays-full), a dozen edges that were short of CPU failed 2.8% of requests while their neighbours had room. The rule before that one
[collapsed a region](busy-is-not-sick.md), as a late edge gave everything away and then took it back. So the rule must move a part of the load, only to where it fits, and leave it there.

## What an edge measures

Twice a second, an edge notes what became of its clients' calls, and how many cores it used and could have had more. Each measure of spare cores misses something, so it takes the least of them.

| Measure | What it alone sees | What it misses |
| --- | --- | --- |
| The idle time of the cores that the process may use | Other programs, and slow statements on workers | Quotas, and loops that are full beside idle cores |
| Its quota | A container's limit | Fractions of a core |
| Its loops' CPU time, or their time in long turns | An edge with fewer loops than cores | Work on other threads |
| None is spare if the loops are late but mostly not running | Stolen time, and a quota of any size | It shows only while the edge is at that limit |

An edge is strained if nine of ten windows were both full and bad for clients. Delay alone would blame an edge for a lock or a distant member, and fullness alone does no harm.
Edges that share one busy machine all see the same idle time, so none has room and nothing moves. That keeps the rule quiet in CI.

## Who decides

| Option | Verdict |
| --- | --- |
| The driver reorders a group's members | It needs the catalog, which may be far away or cut off, and a round takes 2 s. It would also fight the rule that gives each edge as many groups |
| The edge says that it may not lead, as a slow one does | The group then goes to its second member, whether that has room or not. And it could not come back when its new leader stops |
| **The leader lends a group to a follower that it names** | Chosen. It needs only what the members tell each other, and nothing is stored. A restart ends all loans |

A group's cost is its share of the edge's calls times the edge's CPU, raised by up to half for the refusals. Repeats swell those, so more than that is not believed.
A follower that serves a comparable number of calls at a higher cost for each is taken at its own cost. Its room is divided among its strained peers, since they decide at the same time.

Groups are coarse, and an edge's followers are few. So the driver moves databases off an edge that stays strained, to any edge of the region, in proportion to its room.

## Why nothing goes back and forth

- A group returns only if its present calls fit within 90% of the lender's CPU. An edge beside other programs never has an idle core, so nothing returns until they have gone.
- A strained edge takes what it then used as its limit, for 30 s and twice as long after each relapse. If its machine had idle cores, only a try can show that the limit is gone, so it waits 10 minutes.
- Relief fills an edge to 80%, and evening out only to 70%. So the second never undoes the first.
- An edge that leads nothing, is full and still lags, while two peers are not full, stands aside. A spare takes its seats, and it gets none back while it stays full.

The simulation runs the real rule and the real balancer on flows of calls, in regions of 6 to 12 edges, for half an hour after each event. Its events include the two traps of
CockroachDB's issues 122008 and 107704, a burst, and a region in which all are full.

## Figures

The case with five edges of one core each ran twice with the fix, on debug builds. Other programs took two thirds of one edge's core, and requests were counted from 50 s later on.

| Run | Its databases, of 60 | Their requests that failed or took over a second | The others' |
| --- | --- | --- | --- |
| At 340 requests a second for each edge | 0 | 0 of 5,113 | 0 |
| At 630 | 30 | 100 of 9,469 | 0 |
| At 860, with no other programs | 60 | 0 of 12,931 | 0 |

The benchmark with the real app has not been run, so neither the p99 after 10 s nor the cost in a calm run is known.

## Wrong guesses

With a third of the edges slow, about one seed in five at first went on failing calls for minutes, and some for good. We had taken a follower for safe unless it was strained, so evening out
gave databases to the groups that slow edges followed. We had also split each edge's room among all strained edges, which could leave each too little for one database.
Both were changed together, and then none of 900 seeds failed.

## What is left

- A group's cost goes by its number of calls, so one with few but dear statements looks cheap. If it then strains its new leader, that one lends in turn.
- A spare is chosen by its number of seats and not by its room.
- One database that is too much for any edge stays where it is.
