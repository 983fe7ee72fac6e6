# `--only-deleted` failed on junk, and missed a `CHECK` whose meaning had changed

**Found by:** the tester of the last mends.

| How it showed | Cause | Fix | Test |
| --- | --- | --- | --- |
| It failed whole if a newer `CHECK` or index raised an error for one row | `OR IGNORE` doesn't cover an expression that fails, or a wrong type | Such a row is left out and counted | `stop_only_deleted_fails_on_a_row_for_which_a_newer_check_fails` |
| With `--table`, it failed on another table's junk | Every table with a unique index was tried | Only those that it restores are | `stop_only_deleted_tries_the_rows_of_a_table_that_it_does_not_restore` |
| A row came back that breaks a `CHECK` with the same text | Only the text was compared | So are the affinity, collation and formula of each column that it reads | `promise_only_deleted_breaks_a_check_whose_column_was_redefined` |
| It was refused if a full-text table was made again with a column in another case | The names were compared exactly | Case is ignored | `stop_only_deleted_is_refused_for_a_search_column_in_another_case` |

**Data that it has reached:** `PRAGMA integrity_check` lists such a row. Each restore is in the history, and can be undone.

**Cost:** None beyond the trial of the rows of such a table.

**What the tester of these fixes found:** It still failed whole on an index that isn't unique (`stop_only_deleted_fails_on_a_row_for_which_a_plain_index_fails`).
Rows are now tried if any index is partial or on an expression.
