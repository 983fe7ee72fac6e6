# A reseed preferred a new, empty catalog to the backup's

- **Found by:** the tester of the operator's tools.
- **How it showed:** After a total loss the nodes started on empty folders and an empty bucket. The backup was then put in, and a plain reseed succeeded. The audit trail and
  the past of deleted databases were gone. If the app had been published again meanwhile, its databases never came back, and analysts got no rows.
- **Cause:** The home's catalog wins unless it is older than the lake's, and one that was just founded is later. The reseed relearns only live databases, and apps by their names.
- **Fix:** Before it changes anything, a reseed refuses a catalog that would win and lists none of the store's databases, and says to empty the edges' folders.
  A catalog that waits to be vouched for runs no query, so its pages are fetched and read. A cluster that has made databases since may keep them with `--yes`, as before, unless an app clashes.
- **Failed attempt:** Such a catalog was first judged by having fewer records than the backup's. The tester of the lake's fixes gave it more, and it won.
- **Not taken:** Letting the backup's catalog win. The new groups would keep the new app's versions beside the old one's under one name, and may have ids that the backup has retired.
- **Data that it reached:** Restore the backup again, with every edge's folder empty.
- **Cost:** A reseed of a store that is behind reads all positions once more. It also fetches a catalog that runs no query.
- **Test:** `loss_reseed_prefers_a_new_empty_catalog_to_the_backups`, which has the tester's two cases in one, and expects the refusal and its remedy, and `loss_reseed_prefers_a_new_catalog_that_waits_and_has_more_records`.
- **Since replaced:** `--yes` gave that consent without naming the loss. A reseed now [merges the two catalogs](../merging-catalogs.md), and the guess is gone. `loss_reseed_with_yes_drops_a_backups_catalog_for_one_empty_database` tests that.
