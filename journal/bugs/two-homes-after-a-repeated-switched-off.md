# Two homes served after `--switched-off` was repeated

- **Found by:** An independent tester, which was a model.
- **How it showed:** The repeat of a call that added a second region ended the wait for the first, which was only cut off.
- **Cause:** The flag covered the groups that a call added, or all if it added none, as a repeat does.
- **Fix:** Before the fence, the catalog notes which groups were said to be off, as a `leases_end` of zero. While that note stands, a call that adds no group covers no more.
- **Cost and limits:** After that, the first region's leases must run out even if it is switched off too. If the second region was added without the flag, a later call with it still speaks of both.
- **Tests:** `a_repeated_word_that_a_second_region_is_off_does_not_end_the_wait_for_the_first`. The tester's case takes minutes, so CI leaves it out.
