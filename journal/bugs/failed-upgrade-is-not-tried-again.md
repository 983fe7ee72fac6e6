# A failed upgrade wasn't tried again

- **Found by:** the tester of releases
- **Cases:** `stop_release_that_mends_is_never_tried_while_clients_ask`,
  `stop_upgrade_that_meets_a_pause_fails_for_good`
- **How it showed:** A database stayed stuck after a release had removed the cause, or after its node had stood still
  for a minute.
- **Cause:** Only a write prompted another try, and the time limit blamed the migration for a stall.
- **Fix:** A new version prompts a try, and a failure that is the node's needs no prompt. An upgrade that runs out of
  time with less than half of it spent on a processor starts again, twice at most.
- **Data that it reached:** Stuck databases try again when their leader starts.
- **Cost:** On an overloaded node, a runaway upgrade may hold its writers up to three times as long.
- **Test:** The first case. The second takes two minutes, so CI has
  `failures::an_upgrade_whose_time_runs_out_in_a_pause_starts_again` in its place.
