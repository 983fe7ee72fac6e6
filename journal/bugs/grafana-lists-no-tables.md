# Grafana listed no tables

- **How it showed:** Its table picker was empty, with no error.
- **Cause:** The parser of `datafusion-pg-catalog` knows seven queries by their text, and replaces them. For Grafana's subquery over `search_path` it puts `''`.
- **Fix:** That parser is no longer used. A function in a `FROM` is now a table of one column that is called as the table is, and `user` is known, so the subquery runs.
  Three of the other six are `psql`'s questions about policies, statistics and publications, which DataFusion can't plan. A select that needs a row of one of those empty
  catalogs now gives no rows, whatever its text. The parser also read `ABORT`, which ours now does.
- **Data that it reached:** None is stored.
- **Tests:** `wrong_grafana_lists_no_tables`, and `wrong_grafanas_pickers_are_empty`, which sends the subquery as Grafana's source has it. Grafana itself was not run.
