# A region that came back ran a release that had been withdrawn

- **Found by:** an independent tester, which was a model
- **How it showed:** The region missed a release of over 256 KiB and its withdrawal. On its return, 14 to 16 of 16 databases ran the
  backfill.
- **Cause:** Versions come in pages, and a group serves after each. One call may also become several entries of its log, of which a new
  leader may have only the first.
- **Fix:** `App::for_group` sends each version as paused if a later one withdraws or holds it, so every prefix is safe. The next version
  ends that pause. Moves use it too, and edges of 0.4.0 obey it.
- **Not chosen:** One call with all versions has no bound, and would still be split in the log.
- **Left:** Two kinds of last version in a page, which `paused-backfill-runs-between-two-pages.md` tells of.
- **Tests:** `a_group_that_has_only_some_of_the_versions_opens_none_that_is_held`, and the case
  `loss_returning_region_runs_a_large_release_that_was_withdrawn`.
