# A broken own view failed the renaming of a virtual table

- **Found by:** the tester of the core
- **Cases:** `promise_stale_own_view_strands_a_database_on_a_retired_version`
- **How it showed:** A database with a view of a dropped column couldn't upgrade, and its version was retired.
- **Cause:** A virtual table is renamed by SQLite's own `ALTER TABLE`, which tests every view and trigger.
- **Fix:** That runs under `writable_schema`, where it passes over what is broken already, as the renaming of other
  tables does.
- **Data that it reached:** Such a database upgrades at its next try.
- **Cost:** None.
- **Test:** The case.
