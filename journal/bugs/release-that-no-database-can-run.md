# A release broke the past and every new database

- **Found by:** the review of 0.3.0, and the tester of edges
- **Cases:** `stop_dropped_table_with_generated_column_breaks_the_past`,
  `stop_create_that_cannot_finish_blocks_evacuation`
- **How it showed:** After a table with a generated column was dropped, no past, export or new database worked. Seed
  data past a home's limits made a create that never ended.
- **Cause:** SQLite tries `SELECT *` on a new table with generated columns, which fails if all its columns are hidden.
  Publishing tried only the step from the version before, and without a home's limits.
- **Fix:** Such a table is made with one more virtual column. Publishing makes a database from nothing, with the engine,
  and refuses if that fails.
- **Data that it reached:** Apps with the dropped table work again. If a version of 0.3.0 or earlier passes a limit, a new
  database is made at the last version that doesn't, and upgrades from there: through the disk if the seed data is only
  large, or else to be listed as failed like the app's others. The past, forks and imports replace every row, so they make
  the schema alone. A first version that no database can take is still refused. Such an app never had a database, and one
  with no tables would serve nobody.
- **Cost:** Publishing takes as long as a creation more. Each creation in such an app first tries the newest version.
- **Test:** The cases, and `earlier::an_app_whose_earlier_version_passes_a_limit_gets_a_new_database`.
