# Analysts took a database whose upgrade had failed, or was paused, for an upgraded one

- **Found by:** independent testers, which were models. The defaults were KB29.
- **How it showed:** Its home gave 119 for a virtual column, and analysts got 121. Its rows had a new column's default in the table, and never in the feed.
- **Cause:** Nothing in the lake told such a database from an idle one, which would upgrade before it answered.
- **Fix:** From cluster version 3, a group tells the lake of each release that a failure or a pause keeps from any of its databases, and the app's index
  records when it first heard. From that snapshot on, a database that is before the release computes by its own version. That snapshot also has
  an update of each such database's rows, as the end of a stage does. Earlier snapshots have no such fact, and keep their answers. Idle databases now take a
  change of formula in the background, so none keeps the old one for long after a pause has ended.
- **Cost:** One failure counts for all databases that are still due. Their rows get two updates, and their formulas change as each upgrades. A feed that reads
  a redefined virtual column must load again whenever one does. A replay by `_time` or `_lsn` can't have those updates, and is refused as after a stage.
  In an app that has been held back, a query of computed columns first lists the databases' versions.
- **Not chosen:** Going by each database's version at all times would change past answers, and give idle databases the old formula after every release.
  A list of the failed databases in the index would have no bound. Dating every release's updates from the release would refuse feeds by time at each one.
- **Tests:** `wrong_analysts_compute_a_paused_databases_column_by_the_new_formula`, `wrong_analysts_compute_a_failed_databases_column_by_the_new_formula`,
  `wrong_lake_shows_a_default_that_the_feed_lacks_after_a_failed_upgrade` and `promise_feeds_agree_with_the_table_while_releases_are_held_back`.
