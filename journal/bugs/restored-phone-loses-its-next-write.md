# A phone from a backup lost its next write

**Found by** independent testers of 0.4.0, which were models.

**How it showed.** Every call succeeded, and the write never reached the home.

**Cause.** The old file uses its changes' numbers again, and skips those up to the cursor that it is told.

**Fix.** It is told an earlier cursor, and what it sends again must match [the trail](../whose-push.md). Otherwise the push
is refused.

**Cost.** A client sends up to 64 KiB again between two pulls, and its `transform` must give the same result each time.

**Test.** `loss_phone_restored_from_a_backup_loses_its_next_write` and `sync-files.test.js`.

**Still open.** The write is still lost if the file [pulls first](pull-says-nothing-of-unpushed-changes.md), or if the
original pushed over 64 KiB in that generation.
