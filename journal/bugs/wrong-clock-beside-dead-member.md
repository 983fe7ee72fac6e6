# Beside a dead member, an edge with a wrong clock led

**Found by** the tester of edges.

**How it showed.** A keyed write was applied twice, and a read of the present lacked rows:
`wrong_edge_with_wrong_clock_leads_beside_dead_member`.

**Cause.** A peer that had never been heard counted as agreeing.

**Fix.** Only a clock that was compared counts. Where that gives no majority either way, a node keeps an agreement
that it once saw, unless its own clock has been set since.

**Data that it reached.** A group's time never goes back, so what was misdated stays so.

**Cost.** If the two living members both restart with clocks that differ, neither leads until one is set right.

**Test.** `beside_a_dead_member_the_node_whose_clock_was_not_set_leads`.
