# A subquery's alias hid the outer query's column

Found by the tester of clients. Case: `wrong_subquerys_alias_hides_the_outer_querys_column`.

**How it showed.** `HAVING sum(amount) <> total` compared the sum with itself if it was selected `AS total`.

**Cause.** A name fell back on an alias unless the subquery's own tables had it.

**Fix.** An outer column comes first too, as in PostgreSQL, except for a bare key of `GROUP BY`. An inner query hides its aliases
whenever `HAVING`, `QUALIFY` or a computed group key names one.

**Data and cost.** Nothing stored was wrong. It costs nothing.

**Tests.** The case, and `an_outer_column_comes_before_an_alias_but_for_a_group`.

**Mended since.** The tester of the fixes found three queries that had come to be refused (`stop_queries_that_were_answered_are_refused`).
A key in brackets or in a `ROLLUP` now counts as bare, brackets around a sorted select are dropped, and an `ON` sees no later table.
