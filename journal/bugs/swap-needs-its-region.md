# While a member was replaced, the loss of its region stopped the group for good

**Found by** the tester of operations.

**How it showed.** `stop_spanning_group_dies_with_its_region_during_a_swap` and
`stop_catalog_dies_with_one_region_during_a_swap`.

**Cause.** The new member voted before the old one left, so two of four voters were in one region.

**Fix.** Joint consensus: the membership names the two, and a majority must be one without either of them. So the two
members that stay suffice. Placement asks for one new member at a time, so that Raft can't pair the wrong two.

**Tried or considered.** Removing the old member first leaves two voters, and then the loss of either other region
stops the group.

**Data that it reached.** A group that an earlier release left with four voters finishes that change by the old rule.

**Cost.** The log and checkpoints store the pair after the learners, which earlier releases would misread. A group
that changes several members copies to them in turn.

**Test.** `the_members_that_stay_outlive_both_sides_of_a_swap_at_every_step` and
`a_swap_outlasts_a_restart_from_checkpoints`.
