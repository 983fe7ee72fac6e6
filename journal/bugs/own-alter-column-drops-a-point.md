# ALTER COLUMN made '7' of the real 7.0

- **Found by:** the review of 0.3.0
- **Cases:** `wrong_own_alter_column_drops_a_reals_point`
- **How it showed:** A copy would have given '7.0'.
- **Cause:** A REAL column stores a whole number as an integer, and the rows were read under the new type.
- **Fix:** They are made reals as they are written again.
- **Data that it reached:** Converted values stay.
- **Cost:** None.
- **Test:** The case.
