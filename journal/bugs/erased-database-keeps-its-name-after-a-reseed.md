# An erased database kept its name after a reseed

- **Found by:** an independent tester, which was a model.
- **How it showed:** It stayed listed as live, or its successor was left out of the catalog, so that a create hid that
  one's rows.
- **Cause:** The reseed saw an erased database as being deleted only in memory, and left its row live.
- **Fix:** The survey ends that row before it relearns any database, or begins its delete if a group still has it.
- **Cost and limits:** None.
- **Tests:** `wrong_reseed_leaves_an_erased_databases_successor_out_of_the_catalog`,
  `stop_erased_database_stays_listed_and_keeps_its_name_after_a_restore`.
