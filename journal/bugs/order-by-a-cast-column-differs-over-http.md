# Over HTTP, a sort key meant the table's column and not its cast

- **Found by:** the tester of the fixes of clients and SQL.
- **How it showed:** `SELECT n::text … ORDER BY n` sorted by the table's column over HTTP, and by the cast over the Postgres protocol.
- **Cause:** Only the Postgres port looked a key up among PostgreSQL's names for the result's columns.
- **Fix:** The planner does so for every query (`sql/sort_keys.rs`).
- **Data that it reached:** None is stored.
- **Cost:** A query over HTTP that meant the table's column must name its table, as in `ORDER BY jobs.n`.
- **Test:** `wrong_order_by_a_cast_column_differs_over_http`.
