# DuckDB's `ORDER BY … NULLS FIRST LIMIT` loses rows

- **Found by:** an independent tester, which was a model.
- **Cause:** DuckDB 1.5.5 sends `WHERE ("c" IS NULL)`, and so got only the NULLs. That looks like half of a hint to skip rows that can't be among the first.
- **First guess:** That no server can help, as the query was answered rightly. But its log of queries shows that it never sends a user's own `c IS NULL`.
- **Tried and undone:** That test, in brackets of its own, was left out of DuckDB's scans. Another tester found that any client's query in a scan's form then lost
  the same condition, and gave every row. Only the form of a query tells DuckDB's from another's, and only the habits of one version tell its hint from a user's
  condition. To drop a filter is worse than this bug.
- **What its source shows:** The extension's branch for 1.5 brackets a single test only when it has left out a sibling that it has no SQL for, and it is never given a user's
  own `IS NULL`. The branch for 2.0 is given those, so there the same text may be a condition that must hold. That branch also sends an `application_name` of its own
  if the user gives none, which 1.5 doesn't. The bug is issue 564 of `duckdb/duckdb-postgres`, where it shows against PostgreSQL itself.
- **Fix:** The test is left out only of the outermost `WHERE`, on a connection that has no `application_name` and has shown that it is DuckDB's. For a binary scan that takes
  its own spelling of `COPY`, and its `ATTACH` or `BEGIN`. For a text scan it takes its `ATTACH` or its listing of the tables. Any other scan of DuckDB's with that test is refused,
  with a setting that avoids it. Other clients' queries are untouched.
- **A wrong guess:** That `postgres_query` was safe. It got the same hint if the `ORDER BY` stood outside it.
- **Cost:** With an `application_name`, such a query is refused even where there were enough NULLs to fill its `LIMIT`.
- **Open:** A text scan on a connection that has neither attached nor listed the tables. It sends a `BEGIN` and a query that Knex might send too, meaning only the NULLs.
  A later tester, also a model, showed that this covers every text scan of `postgres_scan_pushdown`.
- **Tried for that, and thrown away:** Taking DuckDB's query of one table's columns as a sign too. It changed nothing. A log of its messages shows that it closes that
  connection, and sends only the `BEGIN` and the scan on a new one.
- **Tests:** `wrong_duckdb_loses_rows_with_nulls_first_and_a_limit`, `wrong_duckdb_of_an_unknown_version_loses_rows_with_nulls_first` and
  `wrong_postgres_client_loses_a_bracketed_is_null`. `wrong_duckdbs_text_scan_on_a_second_connection_loses_rows` and
  `wrong_duckdbs_text_scan_with_no_attach_loses_rows` are marked to fail.
