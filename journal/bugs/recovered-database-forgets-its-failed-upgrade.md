# A recovered database's failed upgrade could not be mended

- **Found by:** an independent tester, which was a model.
- **How it showed:** `schema mend` said that it had no failed upgrade, and its rollout stayed stopped.
- **Cause:** Only its lost home knew of the failure, and under a stopped rollout no other database tries the version.
- **Fix:** A recovery tries a stopped version on a copy of each database that it covers, and tells the new home if that
  fails.
- **Not taken:** Letting every recovered database try at its home. Those that fit would take a release that has been
  stopped.
- **Cost and limits:** Under a stopped rollout, a recovery builds such databases twice. It does so only once an update
  from 0.4.0 is finalized.
- **Tests:** `stop_database_that_stopped_a_rollout_cannot_be_mended_after_its_recovery`.
