# `--only-deleted` overlooks that an own table has been redefined (open)

**Found by:** the tester of the operator's tools. Each case is expected to fail.

| How it shows | Cause | Case |
| --- | --- | --- |
| Values go into the wrong columns of a full-text table that was made again | Only its shadow table's columns are compared, which are `c0` and `c1` | `wrong_only_deleted_swaps_the_columns_of_a_search_table_made_again` |
| A row comes back that breaks a newer `CHECK` | A load tests none | `promise_only_deleted_breaks_a_check_added_since` |
| Rows with no key come back beside themselves, if a rebuild converted their values | The copy is logged as inserts, and the refusal looks only for updates | `wrong_only_deleted_doubles_keyless_rows_that_a_rebuild_converted` |

**Tried:** For the first two, comparing the declared columns and trying a redefined table's rows with its checks on. That was not tested in time.
A fix of the third would have to tell a copy's inserts from those into a table that was dropped and made again.
