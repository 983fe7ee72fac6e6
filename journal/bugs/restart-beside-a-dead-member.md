# A restart beside a member that is down stops the group (open)

Found by the review of the manual's caveats. Cases: `promise_restart_beside_a_dead_member_stops_the_group`.

**Why no fix is possible after a crash, as checked independently.** Call
the members A, which kept running, B, which restarted, and C, which is down. In one history B merely crashed. In
another, A was cut off, B and C elected a leader and acknowledged writes, C died, and B came back with a copy of its
disk from before that election. A and B hold the same bytes and hear the same messages in both. Serving would lose
acknowledged writes in the second, though only one disk was put back, against P1, P3 and R5. So they must wait in the
first as well, until C returns or is declared dead, and R2 gives way. Nothing on B's disk can tell the two apart, as a
copy has that too. A witness outside the group would have to hear of every election, so failover would stop in a region
that is cut off, against P9 and R2. Ruling the second history out by how short the silence was would rest P1 on clocks.

**Why a clean stop is no better.** The plan was for B to stop voting and leave its term and last entry in A's memory, for A
to give back once. That holds only if no later run of B counts before A has answered it, and one does if A is declared dead.
So in a third history B stops cleanly and is backed up. A is cut off and declared dead. B starts, and acknowledges writes
with C. Then C goes down, B is put back, and the link heals. A has heard the same silence as in a plain restart, so it would
give B its old word back, and the two would overwrite those writes. One disk was put back, and a dead edge returned, which
loses nothing today. A word that expires would rest P1 on clocks, and would hold up each declaration for as long. So the
plan trades a stop that an operator can end for a loss, and was dropped.

**Checked independently.** The argument stands, for a crash and for a clean stop. In the third history A and B hold
the same bytes and hear the same messages as in a plain restart, so a word that A gives back would overwrite acknowledged writes. Asking
the catalog whether A was declared dead doesn't help: `declare_dead` tells the edges first and needs no catalog, whose own group may be the one
that waits, as it is in the case. Dropping C from the voters while A and B run meets the same history once A is declared dead. The clean
stop is unsafe only because a node that was declared dead may still be running, which the manual allows for.

**Test.** The case, marked as expected to fail.

Since then, an edge that is told to stop [first has a spare brought in](../safe-stops.md). The bug stays open for a crash, and where there is no spare.
