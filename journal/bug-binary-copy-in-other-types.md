# DuckDB read one type's bytes as another's

- **Found by:** the tester of connectors, and the tester of clients for the conditions.
- **How it showed:** After any tenant wrote 19.99, DuckDB read the price 10 as 4621819117588971520. A view's numbers
  came as raw bytes. `zip IN (9, 10)` found nothing after a retype, and `_db IN ('1001')` failed.
- **Cases:** `wrong_one_fraction_turns_duckdbs_prices_into_huge_integers`,
  `wrong_duckdb_reads_computed_columns_as_raw_bytes`, `wrong_duckdb_loses_rows_of_a_column_retyped_to_text`,
  `stop_duckdb_cannot_list_databases_with_numeric_names`.
- **Cause:** A binary `COPY` names no types, DuckDB reads the catalogs once, and both followed the values. DuckDB's
  conditions were compared by other types than it had been told.
- **Fix:** The catalogs follow declarations alone. A binary `COPY` sends the types that its connection described, or
  else the catalogs', and a value that doesn't fit is an error. DuckDB's scans read the table in those types, so its
  conditions mean what it meant. A name whose listed type has changed in any release gets a type that DuckDB doesn't
  know, so it asks for `c::VARCHAR`. A scan without that cast is from before the release, and is refused.
- **Tried:** On paper, remembering what each connection was told. DuckDB opens more connections later, to any node, and
  they have been told nothing.
- **Data that it reached:** None is stored. Ask again.
- **Cost:** A column with no declared type, or a retyped one, is text in DuckDB. A column that is converted is read a
  value at a time.
- **Tests:** The cases, and `wrong_binary_copy_is_not_in_the_types_that_were_told`, whose DuckDB, ADBC and psycopg stay
  connected through new types and a release.
- **What the fix broke:** A `COPY` ignored the description of a portal, so psycopg read 5 as 4.6e18. Those are remembered
  too now. Test: `wrong_binary_copy_turns_prices_into_huge_integers`.
- **Still open:** The tester of the fixes showed two costs as bugs, neither of which 0.3.0 had:
  `wrong_duckdb_compares_numbers_as_text` and `stop_one_odd_value_makes_a_table_unreadable_for_duckdb`.
  So are `wrong_sqlalchemy_adds_numbers_as_text`, `stop_asyncpg_cannot_compute_with_a_wide_integer`, and a `COPY` by the
  types that another connection was told. The fix stays, as one tenant's fraction spoiled every number of a column.
