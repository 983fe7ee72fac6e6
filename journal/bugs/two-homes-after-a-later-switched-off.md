# A later `--switched-off` ended the wait for two regions

- **Found by:** A model, by reading the code.
- **How it showed:** If a second region was added to a write-off without the flag, a later call with it covered the first too, which might only be cut off.
- **Cause:** Which groups had been added last was recorded only by a call that had the flag.
- **Fix:** Any call that adds groups notes the earlier ones in the store, and the flag never covers those. A column in the catalog would not have worked before an update is finalized.
- **Cost and limits:** The earlier groups' leases must run out even if their machines are off too.
- **Tests:** `a_later_word_that_a_second_region_is_off_does_not_end_the_wait_for_the_first`.
