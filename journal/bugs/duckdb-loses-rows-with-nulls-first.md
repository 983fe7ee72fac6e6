# DuckDB's `ORDER BY … NULLS FIRST LIMIT` loses rows

- **Found by:** an independent tester, which was a model.
- **Cause:** DuckDB 1.5.5 sends `WHERE ("c" IS NULL)`, and so got only the NULLs. That looks like half of a hint to skip rows that can't be among the first.
- **First guess:** That no server can help, as the query was answered rightly. But its log of queries shows that it never sends a user's own `c IS NULL`.
- **Tried and undone:** That test, in brackets of its own, was left out of DuckDB's scans. Another tester found that any client's query in a scan's form then lost
  the same condition, and gave every row. Only the form of a query tells DuckDB's from another's, and only the habits of one version tell its hint from a user's
  condition. So no narrower rule is exact, and to drop a filter is worse than this bug.
- **Open:** The query that DuckDB sends is answered rightly. Send the whole query through `postgres_query`.
- **Tests:** `wrong_duckdb_loses_rows_with_nulls_first_and_a_limit`, which is marked to fail, and `wrong_postgres_client_loses_a_bracketed_is_null`.
