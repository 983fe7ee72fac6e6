# Older clients wrote to a backup table or a swapped column

- **Found by:** the review of 0.3.0
- **Cases:** `loss_rebuild_with_backup_sends_old_writes_astray`
- **How it showed:** After a rebuild that kept the old table, older clients' writes never reached the new one.
- **Cause:** Without the drop, the steps are a rename and a new table. A column that is added, filled and renamed is
  likewise a new one.
- **Fix:** Publishing refuses to give a live version's name to a table or column that this file or an earlier one filled
  from the original. A trigger that passes the table's writes on lifts the refusal.
- **Data that it reached:** Where such a version is published, the older clients' rows are in the original. Retire those
  versions in a release that copies the rows over.
- **Cost:** Such a file needs `--retire-before`, or a rebuild or ALTER COLUMN in its place.
- **Test:** The case, and `versions/refusals.rs`.
