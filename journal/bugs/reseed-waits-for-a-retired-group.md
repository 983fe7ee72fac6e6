# After an evacuation during the store's outage, its backup could not be reseeded

- **Found by:** the tester of the operator's tools.
- **How it showed:** Every reseed failed with "the group has not stopped yet", and the evacuation never ended.
- **Cause:** A group that had logged its retirement never stopped, and a reseed stops each group.
- **Fix:** It stops for a reseed, and retires once it has rejoined. No database is recovered into it.
- **Data that it reached:** None. The next reseed succeeds.
- **Cost:** None.
- **Test:** `stop_evacuation_in_an_outage_makes_a_restored_store_unusable`. `stop_backup_made_during_an_evacuation_cannot_be_restored` has the
  same cause, and takes too long for CI.
