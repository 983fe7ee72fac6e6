# A table of over 500 columns couldn't be rebuilt

- **Found by:** work on the engine's limits
- **Cases:** `a_wide_table_can_be_rebuilt`
- **How it showed:** Publishing said that an expression tree was too large.
- **Cause:** Old and new rows were compared by one chain of ANDs.
- **Fix:** The terms form a balanced tree.
- **Data that it reached:** None was changed.
- **Cost:** None.
- **Test:** `versions/rebuilds.rs`.
