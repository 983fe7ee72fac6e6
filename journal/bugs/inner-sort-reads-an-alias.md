# A subquery's sort read an alias where PostgreSQL reads the column

Found by the tester of clients. Case: `wrong_inner_order_by_takes_an_alias_for_its_column`.

**How it showed.** In `SELECT upper(state) AS state … ORDER BY CASE state …` inside another query, a `LIMIT` above it kept other rows.

**Cause.** Aliases were hidden from DataFusion only where the inner query had a `LIMIT` of its own and no `*`. But its order is passed on.

**Fix.** They are hidden wherever a key is more than a result's column, and get their names back after planning (`dialect/syntax/names.rs`).

**Data and cost.** Nothing stored was wrong, and it costs nothing.

**Tests.** The case, and `an_inner_sort_reads_a_column_before_an_alias`.
