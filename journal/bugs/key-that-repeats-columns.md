# A key that repeats columns blanked the others in the lake

- **Found by:** the tester of the core
- **Cases:** `loss_key_that_repeats_columns_blanks_the_past`
- **How it showed:** With `PRIMARY KEY (a COLLATE NOCASE, b COLLATE NOCASE, a, b)` and no rowid, inserted rows had NULL
  in the lake.
- **Cause:** Such a record has more fields than its table has columns, and SQLite's pre-update hook unpacked only one
  more.
- **Fix:** It unpacks as many as the key's index has (`sqlite/c/records.patch`).
- **Data that it reached:** Homes are right. `UPDATE t SET c = c` gives the lake the values from then on.
- **Cost:** None.
- **Test:** The case, and the engine's `cases/keys.sql`.

Live rows that this left different in the lake are now [found and mended](../verifying-the-lake.md).
