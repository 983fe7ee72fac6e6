# A cast in a subquery lost its column's name

- **Found by:** the tester of the fixes.
- **How it showed:** Over the Postgres protocol, `SELECT day FROM (SELECT day::date …) t` got "No field named", and so did DuckDB's
  `postgres_query` of a cast, and `count` of a `WITH` query.
- **Cause:** Only calls of functions got PostgreSQL's names inside a query, and only in `FROM`.
- **Fix:** Any expression that PostgreSQL names gets that name, in a `WITH` query too, unless another column has it.
- **Data that it reached:** None is stored.
- **Cost:** None.
- **Tests:** `test_inner_columns_have_the_names_that_postgres_gives`, and `test_duckdb_attaches_the_lake_as_postgres`.
