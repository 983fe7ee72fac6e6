# A delete during a reseed of two former homes never ended

- **Found by:** the tester of the fixes of recovery.
- **How it showed:** The name could be neither deleted nor used again, and `status` never passed.
- **Cause:** The reseed ended the database in the lake alone. Two groups that were put back pointed at each other, and the catalog's delete
  went round between them.
- **Fix:** A reseed ends by finishing each delete of a database that the lake has ended and no group holds.
- **Data that it reached:** Another reseed frees the name.
- **Cost:** None.
- **Test:** `stop_delete_never_ends_after_a_reseed_of_two_former_homes`.
