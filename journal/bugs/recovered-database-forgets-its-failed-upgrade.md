# A recovered database's failed upgrade could not be mended

- **Found by:** an independent tester, which was a model.
- **How it showed:** `schema mend` said that it had no failed upgrade, and its rollout stayed stopped.
- **Cause:** Only its lost home knew of the failure, and under a stopped rollout no other database tries the version.
- **Still open.** A fix tried the stopped version on a copy of each recovered database, and told the new home if that
  failed. It [lost data](recovered-database-takes-a-stopped-version.md), and was undone. The catalog would have to record
  which databases failed, or `schema mend` would have to tell the home to try.
- **Not taken:** Letting every recovered database try at its home. Those that fit would take a release that has been
  stopped.
- **Tests:** `stop_database_that_stopped_a_rollout_cannot_be_mended_after_its_recovery`, which is marked to fail.
