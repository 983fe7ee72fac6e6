# DuckDB's `ORDER BY … NULLS FIRST LIMIT` lost rows

- **Found by:** an independent tester, which was a model.
- **Cause:** DuckDB 1.5.5 sends `WHERE ("c" IS NULL)`, and so got only the NULLs. That looks like half of a hint to skip rows that can't be among the first.
- **First guess:** That no server can help, as the query was answered rightly. But its log of queries shows that it never sends a user's own `c IS NULL`.
- **Fix:** In a scan of DuckDB, that test in brackets of its own is left out.
- **Left:** A text scan on a connection that has not listed the tables isn't known for DuckDB's.
- **Risk:** A later DuckDB that sent a user's own test in that form would get too many rows. The case compares such conditions too.
- **Test:** `wrong_duckdb_loses_rows_with_nulls_first_and_a_limit`.
