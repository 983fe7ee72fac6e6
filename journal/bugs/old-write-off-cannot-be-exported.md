# A region that 0.2.0 wrote off could not be exported

- **Found by:** the tester of the operator's tools.
- **How it showed:** When it returned after the upgrade, `status` was silent and `db export --written-off` found
  nothing.
- **Cases:** `stop_region_that_old_tidewater_wrote_off_cannot_be_exported`.
- **Cause:** 0.2.0 kept no time of a write-off, and only groups with one were asked.
- **Fix:** A retired group whose members are all dead counts too.
- **Data that it reached:** The writes were on the old disks all along.
- **Cost:** None.
- **Tests:** `a_region_that_an_old_tidewater_wrote_off_can_be_exported`, on a stored cluster of 0.2.0.
