# An import refused apsw's dumps of virtual tables

- **Found by:** an independent tester, which was a model.
- **How it showed:** The import said that the dump had failed.
- **Cause:** After its `COMMIT`, apsw 3.55 makes a table and rolls that back, so that SQLite reads the schema again. Any `ROLLBACK` counted as a failure.
- **Fix:** A bare `ROLLBACK;` is run if it follows a commit and no row has been written since.
- **Test:** `a_dump_is_run_whole_or_refused`.
