# A recursive query cut a subquery's 1.5 to 1

- **Found by:** the tester of the fixes of SQL across databases.
- **How it showed:** A column that began as 0 and went on as `(SELECT max(cost) …)` lost its fraction.
- **Cause:** `check_recursion` looked for DataFusion's cast around the later term's items, but a subquery's is put inside it.
- **Fix:** It looks there too, and refuses the query as PostgreSQL does.
- **Data that it reached:** None is stored. Ask again.
- **Test:** `wrong_recursive_query_cuts_a_subquerys_fraction`.
