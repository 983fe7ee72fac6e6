# A retyped column was sorted, compared and computed as it was written

- **Found by:** testers of 0.5.0, which were models.
- **How it showed:** After a retype, 19.99 times 100 was cut to 1,998, times sorted as text, `max(began)` was less than every date, and `done = 't'` found nothing.
  Staging a retype for one canary did that to every database, and a withdrawal didn't undo it.
- **Cause:** Each operator had to convert such a column. A staged or withdrawn release also counted as a retype.
- **Fix:** The scan converts it, and only a bare column of the result is shown as written. Only a released version retypes. See [the design](../revised-types.md).
- **Cost:** `min`, `max`, `coalesce` and `UNION` give the declared type. An old value that doesn't fit refuses comparisons too. Earlier snapshots refuse what they got wrong.
- **Tests:** `wrong_column_retyped_*`, `wrong_max_of_a_retyped_time_is_compared_with_a_date_as_a_number`, `wrong_staged_retype_changes_every_analysts_answers`, and
  `crates/analytics/tests/sql/declared.rs`.
