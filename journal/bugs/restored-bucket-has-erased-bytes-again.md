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
- **Open, for batches of 0.4.0:** If their files come back with no reseed, by a restore or by a copy into a bucket in use, they are left to the sweep. That passes over any that
  `head` still lists as replaced.
- **Tried for that, and undone:** Each new committer searched the bucket for files from before the last batch that `head` didn't know, and cleared it again if it found any. A batch with a
  short `lake.erase_seconds` deletes files that `head` goes on listing as replaced, so with such a setting those counted as unknown. A tester, also a model, showed that
  another database's file, compacted since in the ordinary way, then counted too. A restart reopened a finished erasure, and deleted files that a backup under way needed.
  The search also missed real returns once the setting had been raised. 0.4.0 recorded neither which files a batch deleted nor what grace it gave them.
- **Open, for backups of 0.4.0:** One that is synced under 0.4.0, and next after a later version's erasure, has the old files and no old mark. Not even a reseed clears them.
  Giving every updated bucket the second kind of mark would cover the reseed alone, and would reopen all erasures at each reseed for good. That was not tried.
- **A bucket in use:** The developers found that marks were listed only after a jump, and that the node which had cleared a batch would have deleted a returned mark without clearing again.
  They are now listed at each look, and that node forgets its clearing once the old mark has gone.
- **During a purge:** The tester showed that files which came back after a batch's last listing were missed, as the old mark was still there and was then deleted with no new listing.
  The node now remembers which objects that listing spared, and lists once more before it deletes the mark. Any other object that is no younger than the first listing's youngest
  gets one more round. It has come back, or is a late orphan that can never be committed. That costs one listing for each batch. A copy that passes over the mark before it is
  deleted, and brings the files only after that last listing, is still missed.
- **Tests:** `leak_lake_restored_from_a_later_backup_has_erased_bytes_again`, `leak_backup_brings_back_bytes_that_0_4_0_erased`,
  `leak_backup_copied_into_a_bucket_in_use_brings_back_erased_bytes`, `leak_backup_copied_back_during_a_purge_is_never_noticed`. The search failed
  `promise_restart_after_an_erasure_of_0_4_0_breaks_a_backup_under_way` and `promise_update_reopens_an_erasure_of_0_4_0_though_nothing_came_back`.
  These are marked to fail: `leak_restore_with_no_reseed_brings_back_bytes_that_0_4_0_erased`, `leak_restore_after_erase_seconds_is_raised_keeps_bytes_that_0_4_0_erased`,
  `leak_files_that_0_4_0_erased_are_copied_into_a_bucket_in_use`, `leak_backup_begun_under_0_4_0_brings_back_bytes_that_were_erased_later`,
  `leak_slow_copy_of_a_backup_outlasts_a_purge`.
