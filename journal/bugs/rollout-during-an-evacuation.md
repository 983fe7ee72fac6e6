# A rollout miscounted databases that were moving

**Found by:** the tester of the console.

**How it showed:** During an evacuation, a rollout counted 6,468 of 6,012 databases.

**Cause:** Both ends of a move hold its database until the old home hears of the adoption. Groups also answer at
different instants, so a move between two answers was counted twice or not at all.

**Fix:** Each group lists its sealed databases, and those that it adopted or released in the last minute. The rollout
matches the two ends of each move, and lists a failed upgrade once.

**Tried and dropped:** Leaving out sealed databases counts too few, and does nothing about the different instants. The first
fix took a new adoption for counted by its old home even if that had just been retired, and counted 283 of 300.

**What that missed,** as the review of the fixes saw: the list is in memory, and for a minute. A database still counted twice
if its old home had not heard of an adoption that the new home had forgotten. The rollout now asks the target about each sealed
database of which it says nothing. If any has been adopted it surveys again, and leaves out the old homes' copies.

**Data that it has reached:** None is stored.

**Cost:** A group's status has about 20 more bytes for each recent move. While databases move, a rollout takes up to two more round trips.

**Test:** `a_rollout_counts_each_database_once_during_an_evacuation`, and the edge's
`a_rollout_counts_a_database_once_however_long_its_old_home_hears_nothing`.
