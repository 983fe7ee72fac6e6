# Analysts got an empty table around a reseed, and no warning

- **Found by:** a tester of 0.5.0, a model.
- **How it showed:** During the reseed of an emptied store, queries counted no rows with no warning. Iceberg did so for half a minute after it, and named lost files for a snapshot that was kept.
  A repeatable transaction that began in the catalogs was never warned of a stale region.
- **Cause:** A new lake lags behind nobody, and its first snapshots are shredded. Publications were cached across a reseed. Only a query of the app's tables with no moment asked for stale regions.
- **Fix:** A view from before a group was put back names its region as stale, and Iceberg waits for a later one or fails. The cache's key has the reseed's time. Pinning a transaction warns too.
- **Cost:** Iceberg's newest tables are unavailable until a reseed has ended and been shredded.
- **Tests:** `wrong_newest_snapshot_has_no_rows_and_no_warning_during_a_reseed`, `wrong_iceberg_gives_an_empty_table_after_a_reseed_has_ended`,
  `stop_iceberg_names_lost_files_for_a_kept_snapshot_after_a_reseed`, `wrong_postgres_transaction_gets_no_warning_of_a_stale_region`.
