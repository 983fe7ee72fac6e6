# A lost moment said that a database did not exist

- **Found by:** the tester of the operator's tools.
- **How it showed:** A database that was made after the backup got "did not yet exist" at a time at which it had given
  rows.
- **Cases:** `wrong_lost_moment_denies_that_a_database_existed`.
- **Cause:** With no record of it by then, the lake knew of no home whose loss could cover it.
- **Fix:** Any group's loss covers such a database, unless the lake already held its first record.
- **Data that it reached:** None was harmed.
- **Cost:** None.
- **Tests:** The case.
