# An edge that was declared dead, and returned, acknowledged writes that were then lost

**Found by** the tester of membership.

**How it showed.** With another member down, it made a majority with the third. One old disk there then lost those
writes: `loss_edge_declared_dead_acknowledges_writes_that_are_lost`.

**Cause.** A restarting member ignored the log of a dead one, but leaders still counted its acknowledgements.

**Fix.** A node that has been told of a death makes no majority with that member: as leader, follower, candidate or
voter. It also has its leader wait for the leader's own disk, since two followers could otherwise commit alone. A node
that has not been told counts the member and waits for it, so members may disagree. The driver tells a waiting node
only of dead nodes that are silent, and never tells a dead one.

**Tried or considered.** Believing a dead member's answer to the floor would bar every candidate whenever it holds an
entry that was never committed. Spreading deaths from peer to peer would let a node with an old disk stop waiting for
the one member that has its writes.

**Data that it reached.** Writes that were lost stay lost. If the lake had them, the group stops and a reseed follows.

**Cost.** A group with a returned dead member stops when either of the others does, as it would if that member had
stayed away.

**Test.** `a_member_that_was_declared_dead_counts_for_commits_and_floors_or_for_neither` in the seeded Raft tests,
which catches the planted bug `count-the-dead`.
