# An upgrade took two keys that compare equal for one

- **Found by:** the tester of the core
- **Cases:** `wrong_release_leaves_a_ghost_row_for_a_minus_zero_key`
- **How it showed:** A release turned a key from -0.0 to 0.0. Analysts then had two rows, and the past was refused.
- **Cause:** Touched rows were read back and compared with `==`, and a table's copy with `IS`. Reading back also stopped
  at the first row that the column's collation found, which may be another key's.
- **Fix:** Reals are compared by their sign too, and reading back goes on to the exact key.
- **Data that it reached:** The lake keeps the extra row until that key is next deleted.
- **Cost:** None.
- **Test:** The case, and `history_tells_keys_apart_by_their_bytes`.

Live rows that this left different in the lake are now [found and mended](../verifying-the-lake.md).
