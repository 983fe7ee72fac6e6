# An older client's ADD COLUMN could spoil an own table's definition

- **Found by:** work on the renames of own objects
- **Cases:** `an_older_client_adds_a_column_only_where_it_has_the_stored_text`
- **How it showed:** By reading: SQLite splices the column into the stored text at an offset that it took from the
  loaded text.
- **Cause:** The two differ in length if the table refers to something that the app has renamed.
- **Fix:** The statement is then refused.
- **Data that it reached:** No such database is known.
- **Cost:** That client must send it without naming its version.
- **Test:** `versions/own.rs`.
