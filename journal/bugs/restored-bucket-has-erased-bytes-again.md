# A restored bucket had an erased database's bytes again

- **Found by:** an independent tester, which was a model.
- **How it showed:** A backup that is synced without deletes kept the replaced files. The lake that ran on it called the
  erasure complete.
- **Cause:** The backup's `head` said that the batch had ended, so its files waited for the ordinary sweep.
- **Fix:** The bucket has one empty object under `cleared/`, which each batch replaces once its files are gone. A backup
  with the old files has the old mark too. The erasures since that mark are then incomplete until the files have been
  deleted again.
- **Not taken:** Clearing after every reseed or restart, which would call every erasure overdue for hours. Telling
  returned files by their age, which fails because clean files of that age are replaced all the time.
- **Cost and limits:** One object, and a listing of its folder at each look once a batch has ended.
- **Batches of 0.4.0:** A later tester, also a model, showed that their files came back with no mark. A bucket that has
  ended a batch and has no mark now gets one of a second kind, for good. It is cleared again after each reseed, and its
  erasures are incomplete meanwhile.
- **With no reseed:** Those files were left to the sweep, which passes over any that `head` still lists as replaced. Now each new committer of such a bucket searches it for files
  from before the last batch that `head` doesn't know, and puts back the first mark if it finds any. Replaced files count as known, unless `lake.erase_seconds` is so short that a batch
  cuts their grace. That costs one listing of the bucket, and with so short a time a restart may reopen its erasures for nothing. Files that are copied into such a bucket while the
  committer runs are still left to the sweep.
- **A bucket in use:** The developers found that marks were listed only after a jump, and that the node which had cleared a batch would have deleted a returned mark without clearing again.
  They are now listed at each look, and that node forgets its clearing once the old mark has gone.
- **Tests:** `leak_lake_restored_from_a_later_backup_has_erased_bytes_again`, `leak_backup_brings_back_bytes_that_0_4_0_erased`,
  `leak_restore_with_no_reseed_brings_back_bytes_that_0_4_0_erased`, `leak_backup_copied_into_a_bucket_in_use_brings_back_erased_bytes`.
