# The feed was refused for a column that is named like a function

**Found by:** the tester of the fixes of clients and SQL.

**How it showed:** The feed was refused across a release that added or renamed a column whose name is that of a function in a virtual
column's formula.

**Cause:** The comparison of formulas (`4d5d37a`) took every word for a column, if one had that name.

**Fix:** A word is no column if it names a function, a type or a collation, or if it follows an operand, as `END` and `LIKE` do. Any other
word still counts, since a refusal is better than a missed input.

**Data that it has reached:** None. **Cost:** None.

**Tests:** `stop_feed_is_refused_for_a_column_named_like_a_function` and `wrong_feed_lacks_values_that_a_release_gave_older_rows`.
