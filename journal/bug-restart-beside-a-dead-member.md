# A restart beside a member that is down stops the group (open)

Found by the review of the manual's caveats. Cases: `promise_restart_beside_a_dead_member_stops_the_group`.

**What can be fixed as checked independently.** No fix is possible after a crash, but one is after a clean stop. Call
the members A, which kept running, B, which restarted, and C, which is down. In one history B merely crashed. In
another, A was cut off, B and C elected a leader and acknowledged writes, C died, and B came back with a copy of its
disk from before that election. A and B hold the same bytes and hear the same messages in both. Serving would lose
acknowledged writes in the second, though only one disk was put back, against P1, P3 and R5. So they must wait in the
first as well, until C returns or is declared dead, and R2 gives way. Nothing on B's disk can tell the two apart, as a
copy has that too. A witness outside the group would have to hear of every election, so failover would stop in a region
that is cut off, against P9 and R2. Ruling the second history out by how short the silence was would rest P1 on clocks.
A clean stop is different. B could stop voting and leave its term and last entry in A's memory, for A to give back once.
No later run of B counts before A has answered it, unless A was declared dead, so A would know that B had promised
nothing since. That appears to break no promise, and has not been built.
`promise_restart_beside_a_dead_member_stops_the_group` stops its edge cleanly, so it shows a bug that is open by choice.
Only its twin with a crash is impossible.

**Test.** The case, marked as expected to fail.
