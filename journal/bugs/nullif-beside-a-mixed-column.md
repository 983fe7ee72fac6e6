# `nullif` converted text beside a mixed column

- **Found by:** the tester of clients, by comparing generated queries with a home.
- **How it showed:** `nullif(real_column, mixed_column)` was NULL for 1.0 and '1'.
- **Cause:** With only its second argument mixed, it was computed by `=`, which applies a column's type. SQLite's `nullif` doesn't.
- **Fix:** The two are equal only if both are text, or neither is.
- **Tried:** Comparing as it does when the first is mixed. That lost a text column's collation.
- **Data that it reached:** None is stored. Ask again.
- **Test:** `wrong_nullif_converts_text_beside_a_mixed_column`.
