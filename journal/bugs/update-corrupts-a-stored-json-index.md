# An update corrupted the index of a stored JSON column

- **Found by:** the tester of the fixes
- **Cases:** `stop_update_corrupts_the_index_of_a_stored_json_column`
- **How it showed:** After an update of another column, a search by that index missed the row, and a restore failed.
- **Cause:** SQLite computes every stored column again, now without its inputs' JSON subtypes, but rewrites only the
  indexes of those whose inputs were set.
- **Fix:** A stored column that may rest on a function which reads subtypes counts as changed by every update
  (`sqlite/c/stored.patch`). It gets the value that SQLite gives it.
- **Data that it reached:** A home checks such a table once, and builds its indexes again if one is stale
  (`upgrade/stale_indexes.rs`).
- **Cost:** Each update of such a table writes those indexes.
- **Test:** The case.
