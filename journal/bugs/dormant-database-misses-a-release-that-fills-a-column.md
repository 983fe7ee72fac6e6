# A dormant database is spared a release that fills a column

- **Found by:** a tester of 0.5.0, which was a model
- **How it showed:** After a release added a stored generated column, analysts read NULL in it for every database that had had no write for an hour.
- **Cause:** `App::stakes_of` listed the changes that reach rows, and spared all others. A change of storage that fills or converts values was not on the list.
- **Fix:** `wording::at_stake` lists the changes that are known to be harmless, and any other puts its table at stake. An index counts as harmless only
  if it lists ordinary columns, since an expression can fail. Idle databases now try such an index too, so a failure is listed before a version is retired.
- **Wrong guess:** That any partial index may fail. The index that a dropped foreign key gets tests its column for NULL, and would have woken every database.
- **Cost:** A dormant database with rows in a table is woken if a release that uses rows also rewrites that table.
- **Tests:** `wrong_dormant_database_is_spared_a_release_that_fills_a_column` and `a_database_has_no_stake_in_a_release_only_if_that_changes_and_tests_none_of_its_rows`.
