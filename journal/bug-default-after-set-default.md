# A default after ON DELETE SET DEFAULT was missed

- **Found by:** the review of 0.3.0
- **Cases:** `wrong_past_misses_added_default`
- **How it showed:** Old rows showed 3 at the home, and NULL in the past and to analysts.
- **Cause:** Any word after DEFAULT was taken for its value, so the next clause became part of the foreign key. A column
  named `always` hid its first clause in the same way.
- **Fix:** Those words count only where the grammar has them.
- **Data that it reached:** A published version keeps its NULL. `UPDATE t SET c = c` gives the lake the values from then
  on.
- **Cost:** None.
- **Test:** The case.
- **Still open:** The above, for versions of 0.3.0 or earlier. Its test is expected to fail:
  `earlier::history_has_the_default_that_follows_set_default`.
  Correcting the version would change what past snapshots answer.
