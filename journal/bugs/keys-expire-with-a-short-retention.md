# With a retention under a day, a keyed request ran again after a recovery

- **Found by:** the tester of the operator's tools.
- **How it showed:** A charge reached the lake, the horizon passed it, and its region was written off. The repeat charged again.
- **Cause:** [The keys' hashes](key-runs-twice-after-recovery.md) are in the changes of the log, which retention dropped while the keys were alive.
- **Fix:** A shard's log expires only up to its first run that has a key within a key's life, which the run's typed columns show (`lake/src/keys.rs`).
  A recovery and a reseed read keys from there. Moments past the horizon are refused as before, and rows expire as before.
- **Not taken:** Refusing such a retention takes away a setting that the manual offers. Carrying the keys in the log's bases changes what a base holds, and one row could have millions.
- **Data that it reached:** Keys that have already left the lake don't come back. They expire within their life.
- **Cost:** None if the retention is longer than a key's life. Otherwise the log of a shard with keyed writes stays in the store for that life. It has positions and the SQL of own schemas, but no rows.
- **Tests:** `wrong_key_runs_twice_after_recovery_under_a_short_retention`, and `the_log_outlasts_a_short_retention_only_while_it_has_a_key_that_is_alive` in `crates/lake`.
