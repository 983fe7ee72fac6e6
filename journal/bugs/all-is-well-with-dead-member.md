# `status` said that all was well while groups had a dead member

**Found by** the tester of operations.

**How it showed.** The rolling restart went ahead, and stopped every database:
`promise_all_is_well_with_a_dead_member_in_every_group`.

**Cause.** The check of groups left a member that is down to the check of nodes, which skips those that the cluster
has let go.

**Fix.** `status` reports a node that is dead, or drained or evacuated and down, for as long as it has seats.

**Data that it reached.** None.

**Cost.** `status --wait` waits until a spare has taken those seats.

**Test.** The case.
