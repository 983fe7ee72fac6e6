# An import refused an export with nested stored JSON

- **Found by:** the tester of the fixes
- **Cases:** `stop_export_with_nested_stored_json_cannot_be_imported`
- **How it showed:** The import said that this SQLite computes the column otherwise.
- **Cause:** It computed each stored column from the stored row, which has [lost its subtypes](stored-json-is-computed-again.md).
- **Fix:** It copies the columns that a load of the past copies, by the same rule: the row holds JSON. The file's formulas
  must be the app's, or else its values are tested as before.
- **Data that it reached:** None.
- **Cost:** None.
- **Test:** The case.
