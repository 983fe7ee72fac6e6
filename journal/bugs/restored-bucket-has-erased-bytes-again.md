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
- **Cost and limits:** One object, and one listing when a node becomes the committer.
- **Batches of 0.4.0:** A later tester, also a model, showed that their files came back with no mark. A bucket that has
  ended a batch and has no mark now gets one of a second kind, for good. It is cleared again after each reseed, and its
  erasures are incomplete meanwhile. A restore that needs no reseed still leaves those files to the sweep.
- **Tests:** `leak_lake_restored_from_a_later_backup_has_erased_bytes_again`, `leak_backup_brings_back_bytes_that_0_4_0_erased`.
