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
- **A replay of `SELECT *`** (`wrong_replay_of_every_column_lacks_an_added_default`): A query that takes every column and names `_seq`, as the manual's feed does,
  now counts as naming them all. Its consumer must already handle `PAST_RETENTION`.
- **Left open until 0.4.0:** A consumer of `SELECT *` with no `_seq` lacked the default (`wrong_feed_of_every_column_lacks_an_added_default`).
  The fault run's reader sends just that query across releases that each add a default, and must be answered with each change once. So it would fail by
  either fix, a refusal or a change for each older row. Such a change would also have no record to belong to, as a database may sleep through the release.
- **A bound that a subquery or a join gives,** from the tester of clients (`wrong_feed_with_its_bound_in_a_subquery_keeps_rows_of_a_replaced_table`,
  `wrong_feed_with_a_computed_bound_is_not_checked`): Its value is known only as the query runs, above the scan. `sql/bounds.rs` finds such a comparison, and the scan is then
  checked against every version that it reaches back to. A bound that is made of `_snapshot` itself doesn't count. Checking the value as the query runs was not taken:
  with no new changes the comparison is never computed, and the consumer would move on. So the refusal lasts, until the query has a constant bound.
- **Data that it reached:** A consumer that passed such a release should load its copy again.
- **Cost:** Any query of history with such a bound is refused, even one that is no feed.
- **Tests:** The cases.
- **What the check of computed bounds broke,** found by the tester of the fixes of SQL across databases (`stop_history_query_with_a_window_over_snapshots_is_taken_for_a_feed`):
  The alias of anything that mentioned `_snapshot`, as in a window's order, was taken for it. Now only that of the column, its cast, its `min` or `max`, or it plus or minus a constant is.
- **What it missed,** from the same tester: A bound in a row, under `NOT` or beside `_snapshot - 1` is now seen (`wrong_feed_with_a_bound_in_a_row_or_under_not_is_not_checked`).
- **Left open until 0.4.0:** A bound that a column list calls `_snapshot` (`wrong_feed_with_a_bound_from_a_column_list_is_not_checked`), and other computations
  of `_snapshot`. No fix was tried. The check reads only the text, where `p(_snapshot)` may as well pass on history's own column, and a false refusal lasts for good. It needs the plan's columns.
- **Closed in 0.4.0:** Older rows get updates, and bounds on `_snapshot`, `_time` and `_lsn` are judged on the plan. The guesses from the text that are described above are gone. See [the design](../feed-across-releases.md).
