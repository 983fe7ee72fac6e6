# A reseed reported success with work left

- **Found by:** the tester of operations, and the review of 0.3.0.
- **How it showed:** It found nothing to do after any drain, skipped its last steps when repeated, and founded a lake
  with a number of shards that groups can't ship to.
- **Cases:** `stop_drained_edge_hides_emptied_groups_from_reseed`, `stop_repeated_reseed_skips_its_last_steps`,
  `stop_reseed_with_other_shards_never_ships_again`.
- **Cause:** Any silent edge hid emptied groups. The command stopped at an empty preview. `lake.shards` was compared
  only with `head`.
- **Fix:** Edges that were let go don't count, and another silent one is an error. The command always runs the reseed.
  Groups are asked for their number of shards first.
- **Data that it reached:** Run the reseed again. After a change of shards: empty the bucket, set the number back, and
  reseed.
- **Cost:** None.
- **Tests:** The first and third cases, and `a_repeated_reseed_takes_the_steps_that_no_preview_shows`.
