# A row's history was empty if its key was typed as another class

**Found by:** the tester of the operator's tools.

**How it showed:** `db row acme sizes 7` found no change, if the key was the real 7.0.

**Cause:** The key was compared as given, without its column's affinity.

**Fix:** If that finds nothing, a number is tried as a `REAL` or `TEXT` column would store it. The exact key comes first, as a retyped column
holds older values as they were.

**Cost:** Such a request reads the table's changes twice. **Test:** `wrong_row_history_of_a_whole_real_key_is_empty`.

**The first fix** spelled any number anew for a `TEXT` key, so `1.10` found the row `'1.1'`, as the tester of fixes saw. Only integers are now
(`wrong_row_history_of_text_key_1_10_is_that_of_1_1`). Other text that looks like a number needs JSON's quotes, as before.
