# An upgrade's copy of a table changed a stored column

- **Found by:** the tester of the core
- **Cases:** `loss_dropping_a_column_rewrites_a_stored_json_column`
- **How it showed:** Once a dropped column's last version was retired, nested JSON in a stored column became a quoted
  string at the home. The lake wasn't told.
- **Cause:** The copy let SQLite compute stored columns again, and took the result for the same. But a value has its
  JSON subtype only until it is stored.
- **Fix:** The copy takes their values as they are. It computes one whose definition or input has changed, and tells the
  lake of each difference, as before. At first a change to any column had all computed, as the tester of the fix found
  (`loss_collating_another_column_rewrites_a_stored_json_column`).
- **Data that it reached:** A home that has changed keeps the quoted form. The lake has the first until the row is next
  written.
- **Cost:** None.
- **Test:** The case, and `a_copy_keeps_the_values_of_stored_columns`.

Live rows that this left different in the lake are now [found and mended](../verifying-the-lake.md).
