# A reseed lifted a pause, and forgot forks

- **Found by:** an independent tester, which was a model.
- **How it showed:** After a backup was joined, a paused `DELETE` ran, and an erasure listed no forks.
- **Cause:** The merge took only three of the replaced catalog's tables, and nothing made a new table's author think of
  it. The lake has only a version's first rollout.
- **Fix:** `catalog::recovery::RULES` has a rule for every table, and drives the merge. Rollouts, forks, sync
  generations, unverified ranges, versions' files and counts of upgraded rows are now merged. A newest version that
  changes rows, and that neither catalog nor any group has, is relearnt as paused. The new kinds of batch are saved in a
  folder of their own, as 0.4.0 would call them damaged.
- **Cost and limits:** An operator must resume a rollout that was paused for doubt. A replaced catalog's list of a
  write-off's losses is still dropped: merging its rows alone shows nothing, since they are found by the groups' times
  of write-off. The store's registers have no such list yet.
- **Tests:** `loss_paused_release_runs_after_a_reseed_joins_a_backup`,
  `leak_erasure_lists_no_forks_after_a_reseed_joins_a_backup` and `every_table_has_a_rule_for_recovery`. The pause for
  doubt has no test.
