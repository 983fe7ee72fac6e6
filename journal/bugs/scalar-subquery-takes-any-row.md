# A scalar subquery took another workspace's row

- **Found by:** a tester of 0.5.0, a model.
- **How it showed:** A subquery by `id` alone gave the first database's row to all.
- **Cause:** It was limited to one row, as in SQLite.
- **Fix:** It takes two rows and counts them. The count is checked where the value is used, so a row that a condition leaves out causes no error.
- **Cost:** A query that meant the first row needs `LIMIT 1`.
- **Tests:** `wrong_scalar_subquery_takes_another_workspaces_row`, `a_subquery_with_several_rows_fails_only_where_its_value_is_used`.
