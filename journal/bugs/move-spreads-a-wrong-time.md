# A move spread the time of clocks that had been fast

**Found by** the tester of the core, with `wrong_region_clock_spreads_by_a_move`.

**How it showed.** One region's clocks were all a day fast for 5 s. After they were mended, one of its databases moved. Every database of the group that took it was then
dated a day ahead, so reads at the present lacked acknowledged writes.

**Cause.** Clocks are compared only within a group. A database's times never fall, so a target takes each parcel's time for its whole group, and it did so unchecked.

**Fix.** The target declines a parcel that is over 10 s ahead of it, before anything is logged. A sealed database is still taken, as it is served nowhere until
then. That needs the clocks to jump between a move's last copy and its seal.

**Not taken.** A clock for each database, or comparing clocks between groups. Both change the protocol.

**Data that it reached.** Commit times stay as they were given. Reads by snapshot or by record are right.

**Cost.** Such a group's databases can't move, nor can its region be evacuated, until that time has passed.

**Test.** `a_move_does_not_spread_the_time_of_clocks_that_were_fast`, in the edge's scenarios.

**Since [one time for the cluster](../cluster-time.md),** neither side of a move takes a wrong region's time, and the case below holds. It was open, from the tester of fixes: an evacuation tries such a move again until the time has come, and names no cause. Nor does it turn to another target if its own has slow
clocks (`stop_evacuation_never_ends_after_clocks_were_fast`). No fix was tried. The decline stays, since wrong answers in other regions were worse.
