# Rows left their jurisdiction by a reseed, a fork or a write-off

- **Found by:** an independent tester, which was a model.
- **How it showed:** Each made a copy outside.
- **Cause:** Each went by one source that could be old: the lake's last home, the catalog's hint, or a file that no
  longer listed the lost region.
- **Fix:** A reseed and a fork are bound by both the lake's home and the catalog's. A region that is out of the file
  stays in its jurisdiction while it has lost groups.
- **Cost and limits:** Taking the whole jurisdiction out of the file still lifts it.
- **Tests:** `leak_reseed_rebuilds_a_database_outside_its_jurisdiction`,
  `leak_fork_leaves_a_jurisdiction_whose_move_the_catalog_missed`,
  `leak_write_off_leaves_a_jurisdiction_once_the_lost_region_is_unlisted`.

**What the fix broke.** Its tester moved a database before the jurisdictions were declared. The two sources then named different jurisdictions, and both
bound, so a fork of an earlier moment and a reseed were refused everywhere (`stop_fork_of_a_moment_before_a_move_is_refused_in_every_region` and
`stop_reseed_rebuilds_nowhere_a_database_that_moved_before_its_jurisdictions`). A fork also asked the lake about the copied moment, and not about its newest
(`leak_fork_of_an_earlier_moment_leaves_a_jurisdiction_whose_move_the_catalog_missed`). Now the source with the later epoch binds, since no move leaves a jurisdiction.
