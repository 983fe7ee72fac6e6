# A row's history was empty if its key was typed as another class

**Found by:** the tester of the operator's tools.

**How it showed:** `db row acme sizes 7` found no change, if the key was the real 7.0.

**Cause:** The key was compared as given, without its column's affinity.

**Fix:** If that finds nothing, a number is tried as a `REAL` or `TEXT` column would store it. The exact key comes first, as a retyped column
holds older values as they were.

**Cost:** Such a request reads the table's changes twice. **Test:** `wrong_row_history_of_a_whole_real_key_is_empty`.
