# A restart beside a learner left writes in doubt

**How it showed.** Once, while edges were stopped cleanly in turn, three writes got `OUTCOME_UNKNOWN`. Their group was changing members, and its leader
stopped leading 50 ms after the stopped edge was back. The cause was found by reading, and a scenario then showed the same course.

**Cause.** A member that comes back doubts that its group is no old copy, unless all the others say that they are vouched for. That included a learner, which
has no word until it has caught up. A leader that hears a doubt resigns. And a node without the word gave up its last term's writes at the next commit, although the group
is vouched for again a moment later.

**Fix.** Learners don't count while two voters have the word and at most one lacks it. And a deposed leader keeps each write's fate until the group
is vouched for, for up to 10 s while it knows of a leader. So a doubt that is justified, as when two members restart together, leaves no outcome unknown either.

**Not taken.** Having the leader ignore a learner's doubts. The learner would then take the word of a leader that may be out of date, and pass it on.

**Cost.** A write whose outcome stays unknown may be told so after 10 s, and not 2 s.

**Tests.** `restarts.rs` in the edge's scenarios, the simulation's ending `RestartsInTurn`, and the fault run's drill `one-edge`.
