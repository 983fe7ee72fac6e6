# A reseed that was run again left out steps of the first run

- **Found by:** a tester of 0.5.0, which was a model.
- **How it showed:** After a run that stopped for consent or died, a database stayed live in the lake with no home, a name was never freed,
  and libSQL's files synced into rows that the home never had. Groups stayed stopped until somebody ran it again.
- **Cause:** Those steps ran only for the groups, or the catalog, that the same run had reseeded. A second run found them in step.
- **Fix:** Whether a homeless database ends is now worked out from what every side has: no group holds it, none has records of it to ship,
  and the lake has heard no more of it. That also mends what a reseed of 0.5.0 has left. The two steps that leave no sign are noted under
  `reseeding/` in the store before their cause. A reseed leaves a pulse there too, and the committer's node finishes one that has had none
  for a minute and has left a group stopped.
- **Tried and dropped:** On paper, storing the groups that owe the first step. A backup can bring such a note back, and it would then end a
  database whose delete is still in a buffer. Also skipping generations in every run, since libSQL's files can pass only so many. The
  catalog can't keep the plan, as a reseed may replace it.
- **Cost and limits:** The committer's node asks the store for one object every 30 s. It never discards writes, so a reseed that needs
  consent still waits for its operator.
- **Tests:** `wrong_repeated_reseed_leaves_a_homeless_database_live_in_the_lake`,
  `stop_repeated_reseed_never_frees_a_name_that_only_the_catalog_has`, `wrong_replica_keeps_lost_rows_after_a_reseed_that_was_run_again`,
  `stop_interrupted_reseed_leaves_groups_stopped`, and the two cases in `reseeds` that stop a reseed and a write-off at each step.
