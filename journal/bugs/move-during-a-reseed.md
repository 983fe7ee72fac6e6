# A reseed missed what a database did after it had moved during the reseed

- **Found by:** the tester of the operator's tools.
- **How it showed:** A database that moved and was deleted meanwhile stayed in the lake's live tables for good. A move the other way is
  refused, but only once its group has heard that it is out of step.
- **Cause:** Groups take turns, and each gave up the buffered records of databases that the first survey had not seen in it.
- **Fix:** A stopped group is asked for the deletes in its buffer. And a reseed ends by watching every group ship, and takes again any
  that has a gap or has parted from the lake.
- **Not taken:** Stopping all groups at once, which stops the whole cluster for the whole reseed.
- **Data that it reached:** Another reseed mends a gap, and ends a deleted database that stayed.
- **Cost:** A reseed takes about a second longer, or 10 s if a group lags.
- **Test:** `wrong_database_moved_and_deleted_during_a_reseed_stays_in_the_lake`.
