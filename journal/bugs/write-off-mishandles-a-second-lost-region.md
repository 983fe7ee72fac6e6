# A write-off mishandled a second lost region

- **Found by:** an independent tester of this round, which was a model.
- **How it showed:** One that waited for leases also deleted the databases of a region that was lost meanwhile. Another rebuilt a database
  outside the jurisdiction that it had just moved into.
- **Cause:** The command repeated its call with `yes` and named no groups. The region to rebuild in went by the catalog's home, which had
  missed the move.
- **Fix:** A repeat names the groups that it was waiting for, and nothing is deleted if more are lost. The later of the catalog's and the
  lake's homes decides where a database may go.
- **Cost and limits:** The operator must then run the command again, for all the lost groups together.
- **Tests:** `loss_waiting_write_off_deletes_a_region_that_was_lost_after_its_consent`,
  `leak_write_off_of_two_regions_recovers_a_moved_database_outside_its_jurisdiction`. Both need five regions and take minutes, so CI leaves
  them out.
