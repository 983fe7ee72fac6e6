# A view with a UNION took its column's type from one arm, or had none

- **Found by:** testers of 0.5.0, which were models.
- **How it showed:** Times behind such a view were compared as numbers or text, `fits` was true for a misfit, and a `DATE` united with a `DATETIME` was refused as one.
- **Cause:** SQLite tells the type of only one arm.
- **Fix:** `computed/arms.rs` finds every arm, and the column has the widest of their types. A time that passes through `max`, `coalesce` or `CASE` stays a time. Where integers
  are united with a formula and some value is text, a comparison is refused. See [the design](../revised-types.md).
- **Wrong guess:** The first fix took `coalesce(seen, 'never')` for a time and a `DATE` beside a formula for a date, and refused to show arms in two units. A tester found all three
  (`stop_sound_views_of_times_are_refused_as_misfits`).
- **Cost:** Up to 512 variants of a view are prepared, once for each version. A misfit behind a `UNION` now refuses a query, as it does in its table.
- **Tests:** `wrong_view_with_a_union_compares_its_times_as_numbers_or_text`, `wrong_fits_is_true_for_a_misfit_behind_a_union_view`, `stop_view_of_two_sound_columns_is_refused_as_a_misfit`,
  `every_arm_of_a_views_column_is_found`.
