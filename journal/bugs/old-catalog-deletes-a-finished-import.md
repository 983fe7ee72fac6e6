# An old catalog deleted a database whose import had just begun in it

- **Found by:** the tester of the operator's tools.
- **How it showed:** The catalog was rebuilt from a backup that had a name as `creating`. The finished database was then deleted
  from its healthy home.
- **Cases:** `loss_old_catalog_deletes_database_whose_import_had_just_begun`.
- **Cause:** A hidden entry in that state was given up without asking its home, and a reseed mended only later states.
- **Fix:** The home is asked first, and a copy that is whole becomes live. A reseed lists it at once.
- **Data that it reached:** What reached the lake between the reseed and the delete can be forked from its past.
- **Cost:** One more call for each copy that is given up so early.
- **Tests:** The case, which also checks that the name is listed.
