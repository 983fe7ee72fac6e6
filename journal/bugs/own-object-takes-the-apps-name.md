# An own table shared a name with a live version's object

- **Found by:** the review of 0.3.0
- **Cases:** `loss_own_table_takes_a_live_versions_name`, `loss_own_table_named_as_in_a_skipped_version`
- **How it showed:** The table dropped out of history, and the version that had the name stopped working.
- **Cause:** Any live version's name counts as the app's, but only the client's own version was checked at DDL, and only
  the versions that an upgrade stops at.
- **Fix:** DDL is refused if it gives a name that any live version has. An upgrade fails if it would make an own name
  the app's.
- **Data that it reached:** Such a table is still whole at the home. Copy it to a free name with CREATE TABLE … AS,
  which history then follows.
- **Cost:** None.
- **Test:** The cases, and `versions/own.rs`.
