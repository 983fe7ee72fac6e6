# After a reseed, a name meant a deleted stand-in

- **Found by:** an independent tester, which was a model.
- **How it showed:** An erasure took the deleted stand-in and left the live database, and reads at a record got
  `NOT_YET`.
- **Cause:** Both took the highest id for the last database of a name, but a reseed can bring back a lower one.
- **Fix:** A database that is not deleted comes first.
- **Cost and limits:** Once both are deleted, the highest id is meant again.
- **Tests:** `leak_erasure_misses_the_live_database_after_a_reseed_joins_a_backup`,
  `stop_live_databases_records_cannot_be_read_after_a_reseed_joins_a_backup`.
