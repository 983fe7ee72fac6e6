# A mend ran after the upgrade that it was meant to allow

- **Found by:** an independent tester, which was a model
- **How it showed:** A `DELETE` that was meant for costs in pounds waited behind a retry of the upgrade, ran on costs in pence, and deleted sound
  rows.
- **Cause:** The test for a failed upgrade and the write were separate requests, and nothing held the database between them.
- **Fix:** The mend begins its transaction, tests that the database is still failed on the same version, and only then runs the statements. A dry run
  makes that test after its trial. This needs no new message, so it works before an update is finalized.
- **Tried:** Naming the old version in the request would not do, since its clients see the upgraded values too.
- **Cost:** Two more round trips to the home, during which the database's writers wait. `--all-failed` lists a database that upgraded first among
  those that are left.
- **Tests:** `loss_mend_that_meets_a_retry_runs_on_upgraded_rows`. CI leaves out `loss_mend_runs_after_the_upgrade_that_it_was_to_allow`,
  which rests on timing.
