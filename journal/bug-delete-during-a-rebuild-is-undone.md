# A database that was deleted while a reseed rebuilt it came back

- **Found by:** the random load of the tester of the operator's tools, in a restore of everything.
- **How it showed:** The delete succeeded and the catalog didn't list the database, but its home served it and the lake kept its rows.
- **Cause:** An emptied group serves before its databases are rebuilt. A delete then found nothing there, and the rebuilt copy outranked it.
- **Fix:** Once the catalog points at the rebuilt databases, the reseed reads it again, and deletes those that have been deleted meanwhile.
- **Data that it reached:** Such a copy goes when its group is next reseeded. So does one whose reseed died just before that step.
- **Cost:** None.
- **Test:** `a_database_that_is_deleted_while_a_reseed_rebuilds_it_stays_deleted`.

The tester of this fix showed the interrupted reseed with `wrong_delete_is_undone_if_the_reseed_is_interrupted`, which rests on timing, and so is
not in CI. That part is open.
