# A recovered database's failed upgrade could not be mended

- **Found by:** an independent tester, which was a model.
- **How it showed:** `schema mend` said that it had no failed upgrade, and its rollout stayed stopped.
- **Cause:** Only its lost home knew of the failure, and under a stopped rollout no other database tries the version.
- **Tried and undone:** A fix tried the stopped version on a copy of each recovered database, and told the new home if that
  failed. It [lost data](recovered-database-takes-a-stopped-version.md).
- **Fix:** From cluster version 3, a stop records the ids of the databases that had failed. Such a one tries again, though its home has forgotten.
- **Cost and limits:** The rollout holds up to 1,000 ids until it is resumed. Any further one, or one that fails after the stop, waits for `--to` once recovered.
- **Not taken:** Letting every recovered database try at its home. Those that fit would take a release that has been
  stopped.
- **Tests:** `stop_database_that_stopped_a_rollout_cannot_be_mended_after_its_recovery`.
