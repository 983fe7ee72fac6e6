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
- **Still open:** An added column's default is in no change either (`wrong_feed_lacks_an_added_columns_default`, from a lead of the same
  tester). Refusing the bound would mend it, and would make every consumer of `SELECT *` read the whole table at each such release.
  That has not been tried.
- **Data that it reached:** A consumer that passed such a release should load its copy again.
- **Cost:** Any query of history with such a bound is refused, even one that is no feed. A bound on `_time` still works.
- **Tests:** The cases.
