# An election failed a restore

**Found by:** the review of 0.3.0.

**How it showed:** A leader that stalled for 0.7 s lost a restore of 200,000 rows
(`stop_restore_is_lost_to_a_short_stall`).

**Cause:** A new leader discards the open transaction, and nothing began it again.

**Fix:** A restore makes up to four attempts under one id, so one at most is applied. A later commit learns from the
home whether an unanswered one was. Only when all have failed is the id settled as a cancel.

**Tried and dropped:** Settling each unanswered commit uses up the id, so every attempt would need its own, and a
cancel would have to take them all.

**Data that it has reached:** Nothing was changed.

**Cost:** None.

**Test:** `a_restore_outlasts_the_leader_that_had_its_transaction`.
