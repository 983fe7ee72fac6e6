# `array_agg` over windows of two rows got `TOO_LARGE`

Found by a tester of 0.5.0, a model.

**How it showed.** Lists of 3 MB in all were refused with a budget of 2 GiB, in some runs.

**Cause.** A list of one piece is a slice of its batch, and reports the whole batch's size. Each row was charged twice that.

**Fix.** The list is compacted before it is counted, which also frees the spare blocks of a list of text.

**Cost.** One more copy of each list.

**Tests.** `promise_array_agg_over_windows_of_two_rows_is_too_large`, and `a_window_is_charged_for_its_short_lists_and_not_for_their_batch`.
