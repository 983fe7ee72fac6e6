# A reseed that stalled resumed the lake again after another had finished

- **Found by:** the tester of the operator's tools, as a suspicion. Pausing a reseed's node at several points reproduced it.
- **How it showed:** The mended lake took nothing from any group until a third reseed, and refused the times in between.
- **Cases:** `stop_stalled_reseed_resumes_a_sound_lake_again`.
- **Cause:** The reseed acted on what it had seen before it stalled.
- **Fix:** The lake resumes only from a `head` that is still behind. Two more steps of that kind were found by reading, and have
  no test. Whether the catalog is an old copy is now asked after it has stopped. A group whose loss was left open counts as out
  of step, so that the next reseed ends it.
- **Data that it reached:** No rows. The times that it marked as lost stay so.
- **Cost:** None.
- **Tests:** The case.

The case at first took `OUTCOME_UNKNOWN` from the second reseed for a failure, though that answer asks for it to be run again, and
failed in CI. It now runs it until it succeeds, and asks `status` beforehand whether the lake is still behind.
It also checks that snapshot ids don't jump again, which shows a late reseed that resumes the lake and then fails.
