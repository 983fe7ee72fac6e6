# An upgrade changed rows, and the lake never heard

- **Found by:** the review of 0.3.0
- **Cases:** `loss_alter_column_to_integer_key_splits_home_and_lake`, `wrong_lake_keeps_stale_stored_column`
- **How it showed:** ALTER COLUMN to INTEGER PRIMARY KEY renumbered rows. Redefining a virtual column changed a stored
  one that reads it. The lake kept the old rows.
- **Cause:** A copied table was compared with the old one only if a column's own definition computed new values.
- **Fix:** It is also compared if its tree gets another key, or if it has a stored column and any column's type,
  collation or expression changes. That holds for published versions too.
- **Data that it reached:** A database that has upgraded still differs from the lake. Export from the home's own rows
  and import them as a new database.
- **Cost:** Such upgrades read the table twice more.
- **Test:** The cases.

Live rows that this left different in the lake are now [found and mended](../verifying-the-lake.md).
