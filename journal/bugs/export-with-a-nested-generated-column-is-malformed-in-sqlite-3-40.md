# An export with a nested generated column was malformed in SQLite 3.40

- **Found by:** the tester of the fixes of clients and SQL
- **Cases:** `stop_export_with_a_nested_generated_column_is_malformed_in_sqlite_3_40`
- **How it showed:** SQLite before 3.46 couldn't open an export with a generated column, check or index that is 16 calls deep over a
  retyped column.
- **Cause:** Only views and triggers had their depth checked after they were rewritten.
- **Fix:** Tables and indexes do too. A column whose conversion would make one too deep keeps its type, as a key may, and
  `tidewater_as_written` lists what that converts.
- **Not taken:** A generated column that holds the converted value would add no depth, but `SELECT *` would give it.
- **Data that it reached:** None, as no release had the bug.
- **Cost:** Such an export starts again once, and the column has 7 for `'007'` in any version of SQLite.
- **Test:** The case.

## A view that was near the limit already

Found by the tester of the fixes of releases and imports: `stop_export_with_a_view_of_16_iifs_is_malformed_in_sqlite_3_40`. A view that 3.40 just
takes counted as too deep already, so its deeper rewrite was exported. It also failed the test of every other definition, when the
schema was read under the limit. Now a declared text is excused only well past the limit, and the schema is read first.
