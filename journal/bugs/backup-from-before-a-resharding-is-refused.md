# No lake node started on a backup from before a resharding

- **Found by:** an independent tester, which was a model.
- **How it showed:** It exited, as `lake.shards` had the later number.
- **Cause:** A node refused any number that the store's `head` had never had.
- **Fix:** A number that a resharding could give only gets a warning in the log.
- **Not taken:** Letting it pass only while the store is behind the edges. That was written first, but the next restart
  after the reseed would have been refused.
- **Cost and limits:** An operator who doubles the setting in place of resharding is told only by the log.
- **Tests:** `promise_backup_from_before_a_reshard_needs_the_original_shards`,
  `promise_cluster_is_rebuilt_from_a_backup_from_before_a_reshard`.
