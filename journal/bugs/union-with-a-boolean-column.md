# A `UNION` took integers for booleans

- **Found by:** the developer of the analysts' SQL, while comparing the marks of a recursive query's terms.
- **How it showed:** Over the Postgres protocol, `SELECT done … UNION ALL SELECT hours …` sent 1 as true, and failed for 7. A cast to text gave `'true'`.
- **Cause:** A `BOOLEAN` column holds integers, so it needed no cast and kept its mark. DataFusion gives a `UNION` the mark of any arm that has one.
- **Fix:** Beside integers, `dialect/sets.rs` casts the column, which ends the mark.
- **Data that it reached:** None is stored. Ask again.
- **Test:** `wrong_union_with_a_boolean_column_makes_integers_booleans`.
