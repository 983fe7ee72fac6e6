# A database's own view silently lost a dropped column

- **Found by:** an independent tester, which was a model
- **How it showed:** `SELECT *` from a view of three columns gave two.
- **Cause:** The view's column took the hidden name of the one that it reads, and `*` leaves such names out. Subqueries and common tables did the
  same.
- **Fix:** The upgrade gives each such result its old name with `AS`. If the view also reads a column that takes that name, the alias could change its
  `ORDER BY`, so the upgrade fails instead.
- **Left:** An upgrade to a version from before cluster version 3 leaves views as it did then.
- **Tests:** `wrong_own_view_silently_loses_a_dropped_column` and `a_view_keeps_a_dropped_column_that_it_names`.
