# The largest region, on machines of its own

This file has the question, which is written before the run. It has no result yet.

## The question that needs more machines

At [the whole peak](whole-peak.md), requests failed behind edges that were short of CPU, and the lag grew behind two slow lake nodes. Edges now [move load](load-goes-where-there-is-room.md),
and the lake [relieves a slow node](slow-lake-nodes.md). Both rules have been tried only with a few processes on one machine, and in the simulation.

**In a region of the largest size, where machines differ in speed by themselves, does load leave a slow edge with no failed request, and does the lag stay under 30 s beside a lake node with a narrow link?**

One machine carries about a twentieth of the peak, and its processes are all equally fast. The smallest cluster that answers this is one region with 15% of the peak and three lake nodes, for ten minutes.
Two edges lose half their CPU, one lake node's link is narrowed, and nobody steps in.
