# Over HTTP, a subquery's cast column had no name

Found by the tester of clients. Case: `wrong_cast_column_of_a_with_query_is_taken_from_the_outer_query`.

**How it showed.** `job IN (SELECT job FROM w)` was true of every row if `w` selected `job::int`, as `job` then meant the outer
column.

**Cause.** Only the Postgres port gave inner columns PostgreSQL's names.

**Fix.** Every query gets them (`sql/column_names.rs`).

**Data and cost.** Nothing stored was wrong. Over HTTP, a `*` over such a subquery has that name too.

**Tests.** The case.
