# A version that 0.2.0 published still lost values

- **Found by:** the tester of the manual's caveats
- **Cases:** `loss_version_of_old_tidewater_wipes_an_older_clients_value`,
  `loss_version_of_old_tidewater_blanks_values_that_sqlite_keeps`
- **How it showed:** Run today, its copy turned `'n/a'` into 0 under a live older version, and its UPDATE blanked values
  that SQLite would have converted first.
- **Cause:** Those plans keep their meaning, and only rows that couldn't be paired were guarded.
- **Fix:** A home fails the upgrade in both cases, and says how to go on. A replay of the past gives what it always
  gave.
- **Data that it reached:** Lost values are in the past.
- **Cost:** Such databases wait for a mend or a retirement.
- **Test:** `versions/earlier.rs`. The cases need the binary of 0.2.0.
