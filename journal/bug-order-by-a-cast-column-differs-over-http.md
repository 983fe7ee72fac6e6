# Order by a cast column differs over http (open)

Found by the tester of the fixes of clients and SQL. Case: `wrong_order_by_a_cast_column_differs_over_http`, which is expected to
fail.

**How it shows.** Over HTTP, `SELECT n::text … ORDER BY n` sorts by the table's column, and over the Postgres protocol by the
cast.

**Cause.** Only the Postgres port gives the outermost columns PostgreSQL's names.

**Tried.** Nothing yet.
