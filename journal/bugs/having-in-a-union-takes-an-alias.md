# In a `UNION`'s arm, `HAVING` takes an alias for an outer query's column

- **Found by:** the tester of the fixes of SQL across databases.
- **How it showed:** `EXISTS (SELECT 1 AS id … HAVING id = min(job) UNION ALL …)` compared the alias, where PostgreSQL takes the outer `id`.
- **Cause:** `hide_aliases` works on a query whose body is one select, and an arm is no query. The arm's own columns do come first.
- **Tried:** Writing the arm in brackets, which gives PostgreSQL's answer. Doing that for every arm was not tried: labels and recursion depend on an arm's shape.
- **Test:** `wrong_having_in_a_union_takes_an_alias_for_an_outer_column`.
- **Closed in 0.4.0:** Each select of a set operation now has its aliases hidden, as a subquery has. The arms of a recursion need no exception.
