# The feed went on across a table or a column that was made again

- **Found by:** the tester of the lake, and the tester of requests.
- **How it showed:** The consumer kept the old table's rows, or the old column's values.
- **Cases:** `wrong_feed_keeps_rows_of_a_table_made_again`, `wrong_feed_keeps_values_of_a_column_added_again`.
- **Cause:** History is found by name in the newest version, and a drop makes no changes.
- **Fix:** A lower bound on `_snapshot` is refused with `PAST_RETENTION` if the table's name, or that of a column that
  is read, had another id there.
- **The same for a formula,** found by the tester of clients as `wrong_feed_keeps_values_of_a_generated_columns_old_formula`: a virtual
  column is in no change, so a new formula made none. The bound is now also refused if its formula, type or collation has changed,
  or that of any column that it reads. A rename doesn't count.
- **The same for an added column,** from a lead of the same tester (`wrong_feed_lacks_an_added_columns_default`): older rows have its
  default or its formula's value, and no change says so. The bound is refused if the query names such a column. A table that had been
  renamed passed all these checks, and is now found by its id (`wrong_feed_lacks_values_that_a_release_gave_older_rows`).
- **What that broke,** found by the tester of the fixes of clients and SQL (`stop_feed_of_every_column_is_refused_for_a_word`): any word of the query counted
  as naming a column, so `SELECT *` was refused for a new column called `order`, or like its table. Now only a column in an expression counts, or any word beside a `USING`.
- **Still open:** A consumer of `SELECT *` lacks the default (`wrong_feed_of_every_column_lacks_an_added_default`, which is expected to fail).
  Refusing that too would stop programs that follow 0.3.0's manual at the commonest kind of release, the fault run's reader among them. A change
  for each older row would have no record to belong to, as a database may sleep through the release.
- **Also open,** from the tester of clients: a bound that a subquery or a join gives is not checked
  (`wrong_feed_with_its_bound_in_a_subquery_keeps_rows_of_a_replaced_table`, which is expected to fail). Its value is known only as the query
  runs, above the scan. Refusing every scan with no constant bound would refuse the whole history of such a table.
- **Data that it reached:** A consumer that passed such a release should load its copy again.
- **Cost:** Any query of history with such a bound is refused, even one that is no feed. A bound on `_time` still works.
- **Tests:** The cases.
