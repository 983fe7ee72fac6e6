# After an update was finalized, a replay had another clock than the home

- **Found by:** a tester of 0.5.0, which was a model.
- **How it showed:** Under a reused name, a release that reads `'now'` gave the past and a restore other rows than the home.
- **Cause:** Finalizing logs a skip of LSNs. The search for the last write stepped from it to the LSN just below, which no record has, and
  so took the skip's time.
- **Fix:** It steps to the record that the skip names.
- **Cost and limits:** None.
- **Tests:** `wrong_replay_after_finalizing_has_another_clock_than_the_home`.
