# An old copy that served nothing still spoiled history, and had the newest copy refused

**Found by** the tester of the fixes for old copies.

**How it showed.** It called time complete before the catalog's mark stopped it, so past moments lacked a write for
good: `wrong_old_copy_closes_time_before_it_is_refuted`. It took a release, whose mark then stopped the newest
folders: `stop_newest_copy_is_refused_after_a_release_reached_the_old`. It served as the lake returned, because its 4
s for the catalog had run out while the catalog itself waited: `wrong_old_copy_serves_as_the_lake_returns`. While the
catalog waited, `status` also gave a false cause: `promise_waiting_catalog_is_said_to_have_lost_its_leaders`.

**Cause.** The wait for a witness held back requests, moves and the sweep, but not closing time, releases or marks.

**Fix.** Until it is vouched for, a group closes no time, takes no release and retries no upgrade. One that has
stopped takes releases, which a reseed needs, but leaves no mark. The catalog's time starts once a lake node has
vouched. `status` reports a waiting catalog only as that.

**Data that it reached.** Moments that were called complete stay so. A group that lost nothing is vouched for, and if
it takes a release on its old folders, its newest ones then need a reseed.

**Cost.** Reads of recent times, and publishing, wait for a group that waits.

**Test.** `a_group_that_may_be_an_old_copy_closes_no_time_and_leaves_no_mark`,
`the_catalog_gets_its_time_to_object_after_the_lake_has_returned` and
`a_region_that_restarts_without_the_lake_waits_for_an_operator`.

**Afterwards.** The next tester showed `stop_newest_folders_are_refused_for_the_idle_groups`, which [is fixed too](idle-old-copy-takes-a-release.md).
