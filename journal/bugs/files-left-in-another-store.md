# The lake committed files that were in another copy of the store

- **Found by:** the review of 0.3.0.
- **How it showed:** After the newest copy of the store was put back, `head` named files that had been written to the
  old one, and queries failed for good. A reseed likewise let a buffered large upgrade name parts that the store had
  lost.
- **Cases:** `loss_lake_commits_files_left_in_old_store`, `loss_reseed_takes_record_whose_parts_are_gone`.
- **Cause:** An offer is repeated until it is answered, and nothing tied its files to the store that took the commit.
- **Fix:** Ingest and compaction look their files up just before each offer, and leave out what is missing. A record
  whose parts are gone stays in its buffer without holding up its shard, and a reseed replaces it with the home's
  rows. Raising the fence after each trouble was considered: it misses a swap that the committer never sees, and
  wastes long compactions.
- **Data that it reached:** A `head` that already names such a file needs it copied from the old store, or an empty
  bucket and a reseed.
- **Cost:** One `HEAD` request for each new file, and one more round trip in each round.
- **Tests:** `lake`: `files_that_were_written_to_another_copy_of_the_store_are_never_committed`, and the second case.
