# Older clients wrote to a backup table or a swapped column

- **Found by:** the review of 0.3.0, and the tester of fixes
- **Cases:** `loss_rebuild_with_backup_sends_old_writes_astray`,
  `loss_rebuild_from_a_kept_backup_sends_old_writes_astray`,
  `loss_column_retyped_through_a_spare_sends_old_writes_astray`,
  `stop_column_copy_that_triggers_keep_in_step_is_refused`
- **How it showed:** After a rebuild that kept the old table, older clients' writes never reached the new one.
- **Cause:** Without the drop, the steps are a rename and a new table. A column that is added, filled and renamed is
  likewise a new one.
- **Fix:** Publishing follows the original's values through any number of copies and files, and refuses the file that
  leaves a copy with a live version's name. Triggers that pass on each kind of write lift the refusal.
- **Not taken:** A first fix saw only a copy in one step, took any trigger as enough for a table, and none for a column.
- **Data that it reached:** Where 0.3.0 or earlier published such a version, the older clients' rows are in the original.
  Their further writes to it are refused, by triggers that only their lens has (`lens/strays.rs`). Reads don't change. Retire
  those versions, or add triggers that pass writes on, in a release that copies the rows over.
- **Cost:** Such a file needs `--retire-before`, triggers, or a rebuild or ALTER COLUMN in its place.
- **Test:** The cases, `versions/refusals.rs`, and `versions/earlier.rs` with versions that 0.3.0 made.
