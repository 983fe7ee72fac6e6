# A database that was deleted while a reseed rebuilt it came back

- **Found by:** the random load of the tester of the operator's tools, in a restore of everything.
- **How it showed:** The delete succeeded and the catalog didn't list the database, but its home served it and the lake kept its rows.
- **Cause:** An emptied group serves before its databases are rebuilt. A delete then found nothing there, and the rebuilt copy outranked it.
- **Tried:** Once the catalog pointed at the rebuilt databases, the reseed read it again, and deleted those that had been deleted
  meanwhile. That missed an interrupted reseed (`wrong_delete_is_undone_if_the_reseed_is_interrupted`), and lost writes.
- **Fix:** The group [stays stopped](name-made-again-during-a-rebuild-takes-writes-that-are-erased.md) until it has its databases.
- **Data that it reached:** Such a copy goes when its group is next reseeded.
- **Test:** `a_database_that_is_deleted_while_a_reseed_rebuilds_it_stays_deleted`.
