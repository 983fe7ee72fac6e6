# `--only-deleted` overlooked that an own table had been redefined

**Found by:** the tester of the operator's tools.

| How it showed | Cause | Fix | Test |
| --- | --- | --- | --- |
| Values went into the wrong columns of a full-text table that was made again | Only its shadow table's columns were compared, which are `c0` and `c1` | It is refused if the declared ones differ | `wrong_only_deleted_swaps_the_columns_of_a_search_table_made_again` |
| A row came back that breaks a newer `CHECK` | A load tests none | The rows of a table with a new `CHECK` are tried first, and those that don't fit are left out and counted | `promise_only_deleted_breaks_a_check_added_since` |

**Data that it has reached:** Each restore is in the history, and can be undone. **Cost:** That trial.

**The first fix** tried the rows of every table whose text had changed, as the tester of fixes found. So a row of a table outside the restore could fail it
(`stop_only_deleted_fails_on_a_row_of_another_table_that_was_redefined`), and a renamed parent had an old `CHECK` tested again
(`loss_only_deleted_leaves_out_a_row_that_met_an_unchanged_check`).

**Rows with no key came back beside themselves** if a rebuild had converted their values (`wrong_only_deleted_doubles_keyless_rows_that_a_rebuild_converted`).
The copy is logged as inserts, and the refusal looked only for updates. Inserts now count as a copy if the old table, or a newer one with some of its
columns, was still there. The restore is refused if such a copy lacks one of the moment's rows and has one that the old table didn't. Converting the old
values by the new types would not have covered a copy that computes others.

**Its cost:** One transaction that drops such a table, makes it again and inserts other rows reads the same as a copy, so that is refused too
(`stop_only_deleted_takes_a_fresh_start_of_a_keyless_table_for_a_copy`, which is expected to fail). So is a rotation by rename. The refusal stays, as doubled rows are worse.

**What the tester of that fix found:** Rows were still doubled by a copy in parts from a holding table, or onto a value that another row had
(`wrong_only_deleted_doubles_keyless_rows_that_a_copy_in_parts_converted`). A copy now lasts until its holders are dropped, and equal rows are counted.
A row that was deleted between two exact rebuilds passed for converted (`stop_only_deleted_is_refused_after_two_exact_rebuilds`), so the tables between are read too.
