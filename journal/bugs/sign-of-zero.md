# 0.0 and -0.0 were taken for one value

**Found by:** the review of the caveats.

**How it showed:** A row whose key went from -0.0 to 0.0 was missing from the past. A restore and a diff missed that
change of a value.

**Cause:** The lake tells keys by their bytes, but the loader's `DELETE` and the comparisons went by number.

**Fix:** All three compare the sign too.

**Data that it has reached:** The lake was right. Run such a restore again.

**Cost:** None.

**Test:** `wrong_past_drops_a_row_whose_key_was_minus_zero` and `wrong_restore_misses_the_sign_of_zero`.
