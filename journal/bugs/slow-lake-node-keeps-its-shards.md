# A slow or unreachable lake node keeps its shards

**Found by** the run at [the whole peak](../whole-peak.md), and by a tester of 0.5.0, a model.

**How it showed.** The lag grew without end beside an idle lake node, while another was short of CPU, behind a narrow link, or behind a firewall that let only its own calls out.

**Cause.** The committer dealt shards to every node that sent beats. Behind the firewall there was a second cause. When two nodes had dialled each other at once, each sent only on the connection that it had dialled. If that one closed, it dialled in vain
beside a sound one. The same made large replies fail between two edges.

**Fix.** [A node keeps work only while it gets it done](../slow-lake-nodes.md). A node whose own connection closes now sends on one that the peer has dialled, if that is answering pings.

**Wrong guess.** The first version let a group leave a late contact, but not a group that had none just then. With eight reports stuck in a jammed link, that group sent no more, and history stood still after the shards had moved. The simulation found it.

**Why one node at the peak received twice its share** is not proved, as that run's logs are gone. Reading the code gave one way that is now closed: a slow node's late receipt named the old ingesters, which reset every route on the loop, and each change of route ships a queue again.
The likelier way feeds itself. A full link makes reads of `head` time out, the node then puts shipments off after 4 s, and each queue sends again all that was behind the one put off. That now ends when the node is relieved.

**Cost.** See the design. It applies from cluster version 5.

**Tests.** `p8_holds_beside_a_sick_lake_node_and_nothing_moves_when_all_are_slow` in the simulation, and the rule's own tests. The cases rest on timing. In `lake/promise_slow_lake_node_keeps_its_shards_beside_an_idle_one` the lag reached 10 s.
In `lake/promise_lake_node_that_is_short_of_cpu_keeps_its_work` it reached 23 s, against 76 s without the fix, in one run each of debug builds. There are also `lake/stop_lake_node_that_nobody_can_reach_keeps_its_shards` and
`members/stop_large_replies_fail_for_good_over_a_link_that_dials_one_way`.
