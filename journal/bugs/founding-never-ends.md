# A new group could wait for a founder for ever

**Found by** the testers of edges and of membership.

**How it showed.** An edge died as its region reopened, so `reopen` hung and lake nodes never became ready:
`stop_spare_never_replaces_a_founder`. A stale plan founded groups on an edge that had been drained:
`stop_drained_edge_is_seated_after_its_drain_returned`.

**Cause.** A group elected nobody until all its founders had answered, and placement leaves a group without a leader
alone. The driver wrote its plan without looking at the nodes' states again.

**Fix.** If one founder is silent, the driver lets the other two start without it, provided that their logs are empty.
The write of a plan checks that every new member is active and in an open region. A node becomes ready in a cluster
that has been in use, whatever one region is doing.

**Tried or considered.** Retiring the group and founding another would leave the lake waiting for it, if it had
registered.

**Data that it reached.** Groups that are stuck start by themselves, and a spare then replaces the missing member.

**Cost.** None.

**Test.** `a_new_group_can_start_without_a_founder_but_an_old_one_still_waits`, and the two cases.
