# A move sent a large record again and again

Found by the review of 0.3.0, with no case: moving a database with an unconfirmed record of 100 MB gave its neighbours
`OUTCOME_UNKNOWN` in two runs of five. Three more moves didn't repeat that, but one took 7.5 s and the target's members
reached 1.2 GB.

**Cause.** An offer counted as unanswered after 1 s whatever its size. The source then encoded it again under the core's lock, and
the target logged each copy.

**Fix.** An offer gets 100 ms more for each MiB past the fourth. The one copy is still encoded under the lock, which took
neighbours' writes under 0.4 s.

**Cost.** Such a move notices a dead target that much later. No stored data is affected.

**Test.** `a_large_record_is_offered_once_however_long_the_target_takes_to_log_it`.
