# Clocks choose between two histories of which neither serves (open)

**Test.** `loss_member_from_a_time_of_fast_clocks_ousts_two_that_restart`, which is marked as expected to fail.

**Cause.** If two members have both committed since their fork, `History::rank` prefers the one that is serving, and then the later
time of vouching. After a restart nobody serves, so a history that was vouched for under fast clocks ousts the one that replaced it.

**A design, not yet tried.** Where both were vouched for after the fork and neither serves, neither gives up, and `tidewater status` names
the members on each side. An operator chooses, by emptying a folder or by stopping the stranger and vouching. Better, the lake's head
records each group's incarnation at a reseed, and a lake node says which side it has. Waiting is not enough by itself: a member that
has restarted needs every other member's floor, so neither side can elect a leader, and only a leader asks a witness. Every ordinary
return of a stranger during a restart would then stop the group. So the question must be open to a member that has no leader.

**Two members can each give up, in theory.** This is from reading, and was not reproduced. Serving ends 10 s after the last contact with a leader,
so a rank can fall. Say that A serves and B has the later time. A answers B's question, stops serving, and asks in turn. If B answers that before
the first answer arrives, both give up. It needs a wrong clock and messages that overtake each other, and A's loss is the one above, since
it would give up to B anyway. Under right clocks the serving side also has the later time, and the order never changes. The design above removes this too.
