# A recovered database took a stopped version that it had never tried

- **Found by:** an independent tester, which was a model.
- **How it showed:** After a reseed, a client's `DELETE` let a stopped version run, and it overwrote the database's
  values.
- **Cause:** An unreleased fix marked as failed every recovered database that would fail the version now. A home retries
  a failed upgrade after any write.
- **Fix:** That fix was undone. Neither the lake nor the catalog says which databases had tried, and the counts in the
  rollout don't settle it.
- **Cost and limits:** [A recovered database's failed upgrade](recovered-database-forgets-its-failed-upgrade.md) can't
  be mended under a stopped rollout, as in 0.4.0.
- **Tests:** `loss_recovered_database_takes_a_stopped_version_that_it_never_tried`.
