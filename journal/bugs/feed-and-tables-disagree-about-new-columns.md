# The feed and the tables disagreed about a new column

Independent testers, which were models, found three ways. The cases are in `streams/`.

| Case | Cause | Fix |
| --- | --- | --- |
| `wrong_apps_stream_lacks_an_upgrades_updates_after_a_reseed` | A window skipped a table if every database began it past the release, but a reseed lowers a version | A window with a reseed skips none |
| `wrong_feed_by_time_misses_the_end_of_a_stage` | The updates that end a stage have the times of earlier records | A replay that is bounded by a time within the stage, and reads what that revealed, is refused. Other times would have changed what past snapshots answer |
| `wrong_lake_shows_a_default_that_the_feed_lacks_after_a_failed_upgrade` | A table shows a default from the release on, and the feed from the database's upgrade | [The lake records that a release is held back](analysts-get-a-paused-databases-column-by-the-new-formula.md) |

Three fixes of the last were weighed first, and none was built. Showing NULL until the upgrade changes past snapshots' answers, and what idle
databases show. Refusing the feed while any database lags would refuse it at nearly every release, since the lake can't tell a failed
upgrade from one that is due. Dating the updates from the release looks right, but needs a recorded fact that tells which versions do so.
