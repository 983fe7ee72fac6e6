# DuckDB read one type's bytes as another's

- **Found by:** the tester of connectors, and the tester of clients for the conditions.
- **How it showed:** After any tenant wrote 19.99, DuckDB read the price 10 as 4621819117588971520. A view's numbers
  came as raw bytes. `zip IN (9, 10)` found nothing after a retype, and `_db IN ('1001')` failed.
- **Cases:** `wrong_one_fraction_turns_duckdbs_prices_into_huge_integers`,
  `wrong_duckdb_reads_computed_columns_as_raw_bytes`, `wrong_duckdb_loses_rows_of_a_column_retyped_to_text`,
  `stop_duckdb_cannot_list_databases_with_numeric_names`.
- **Cause:** A binary `COPY` names no types, DuckDB reads the catalogs once, and both followed the values. DuckDB's
  conditions were compared by other types than it had been told.
- **Fix:** The catalogs list the values' types, with those of views computed. Each DuckDB scan then shows what it was told:
  it casts text columns, and the pages that it names stand for a generation of the table's other types, which the store
  remembers. The scan reads the table in those types, so its conditions mean what it meant, and a value that doesn't fit is
  an error. Any other binary `COPY` sends the types that its connection was last given for that query, or else the values'.
  It is refused if the catalogs last told that connection or token others.
- **Tried:**
  - Listing declared types, which never follow the values. Untyped, `DATETIME`, computed and retyped columns became text,
    so `max` of 9 and 100 was 9, and one odd value made a column unreadable. The tester of the fixes showed that in
    `wrong_duckdb_compares_numbers_as_text`, `wrong_sqlalchemy_adds_numbers_as_text`,
    `stop_one_odd_value_makes_a_table_unreadable_for_duckdb` and `wrong_binary_copy_turns_prices_into_huge_integers`.
  - On paper, remembering only what a connection or a token was told. DuckDB drops a connection after an idle minute, and two
    DuckDBs can share a token, so a column that had ever changed would be refused after each pause.
  - A generation of one task and a page. In a join, DuckDB doesn't split so small a table, and the scan named no generation.
- **Types from another connection's result** (`wrong_binary_copy_by_types_from_another_connections_result`, found by the
  independent review): Nothing in a `COPY` says what its client expects. So for each token and table the store keeps the moments at
  which its queries saw different types. A `COPY` that its connection hasn't described is planned at those moments too, and
  refused if a column differs. That holds for joins, views and expressions. Noting each query's own types was not taken: it costs each
  query a write, and misses a client that wraps its query before it copies. The last types always count, and others for ten minutes,
  or until the copying connection reads the catalogs. Longer would keep refusing a client that has asked again, as ConnectorX's partitioned read does.
  The tester of the fixes showed that it is refused for those ten minutes. That is kept, as the server can't tell it from a client with the old types.
- **Another client read the catalogs** (`wrong_binary_copy_after_another_client_of_its_token_read_the_catalogs`): That made the token's earlier types stop counting, for all
  its clients. Now they stop only for the connection that read them. The server sees just the same of one client that lists on one connection and copies on another, so
  that client is now refused for up to ten minutes after a change of type. `wrong_binary_copy_is_not_in_the_types_that_were_told` expected its `COPY` to work. It now
  expects the refusal, and the right rows once that connection has read the catalogs.
- **Left open until 0.4.0:** A client can be misled if another of its token has seen the new type and ten minutes have passed
  (`old_types_count_long_after_another_client_has_seen_the_new`). Counting old types for ever would refuse a partitioned read for ever.
  Nor is a result remembered if the store takes no write then.
- **Slow views** (`wrong_catalogs_list_a_slow_views_numbers_as_text`, found by the same review): A view that took over 10 s was listed
  with its declared types, so SQLAlchemy joined its counts as text. Its columns are now listed as `unknown`, so tools go by the
  result's types. Failing the query, or waiting, would let one view keep every tool from the catalogs.
- **Data that it reached:** None is stored. Ask again.
- **Cost:** A query of the catalogs' types computes every view, for up to 10 s each, and reads a small object in the store, as each binary `COPY`
  of a table does. For DuckDB it also reads each column that has held text against its declaration. A scan sends one more
  empty `COPY` for each generation. A query writes a note once a minute for each token and node, or when a type has changed.
  A column that is converted is read a value at a time.
- **Tests:** The cases, and `wrong_binary_copy_is_not_in_the_types_that_were_told`, whose DuckDBs of several ages, ADBC and
  psycopg stay connected through new types and a release. `stop_slow_view_blocks_the_catalogs` has a view that never ends.
- **Closed in 0.4.0:** The note keeps the types themselves, for good, and a `COPY` is planned with each set of them, so no moment needs to be retained. A query fails if its note
  can't be written. Only the columns that a query names are noted, which spares a token that has never read a column. The cost is that a client which asks on one connection and
  copies on another needs a cast or a new token once a column that it has read changes its type. Notes of 0.3.1 have no types, and are dropped.
