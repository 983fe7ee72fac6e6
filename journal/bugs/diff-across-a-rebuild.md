# A diff across a rebuild said untrue things of rows

**Found by:** the tester of fixes, whose two scripts were lost. These three came from comparing diffs with stock SQLite's rows at both
moments, over random renames, copies and rebuilds of an own table.

| How it showed | Cause | Fix | Test |
| --- | --- | --- | --- |
| After a rebuild with another key, a row that was as before read as deleted, and another as updated into it | Many rows may share the key at one moment, and the first to come was paired | Rows that are alike are paired first, and the others only if no third has their key | `a_row_that_is_as_it_was_is_no_change_though_its_key_is_shared_across_a_rebuild` |
| A virtual column that a rebuild stored read as NULL before, and rows with no key as deleted and inserted | The lake has no values of a virtual column, and its NULL was compared | It reads as dropped and added | `a_virtual_column_that_a_rebuild_stores_is_a_new_one` |
| From a moment within a rebuild, all the table's rows read as deleted, and two tables had its name | The copy was paired with its former self | It is paired with the table whose name it took | `a_diff_from_within_a_rebuild_deletes_no_row_that_the_table_still_has` |

**Data that it has reached:** None. Diffs are computed when they are asked for.

**Cost:** Across a change of key, the rows that differ pass through a second scratch file.

**No word of constraints,** from the tester of the operator's tools: only names and types were compared, so a rebuild that dropped a `UNIQUE` read as
"Nothing differs". A table whose definition differs otherwise now gets a sentence (`wrong_diff_says_nothing_differs_across_a_change_of_constraints`).

**What those fixes left or broke,** from the testers of fixes. Each test fails without its fix.

| How it showed | Cause | Fix | Test |
| --- | --- | --- | --- |
| Rows that were deleted from a table which then took a dropped one's name showed nowhere | Its former self was compared with nothing | That is compared with it too, for deletes and updates, and listed as `staged (now orders)`. Such a table is read twice | `wrong_diff_hides_rows_deleted_from_a_table_that_took_a_name`, `a_table_that_took_a_name_shows_the_rows_that_it_lost_under_its_own` |
| A new `CHECK` beside a new column got no sentence, and a renamed table's children had "another definition" | Definitions were compared whole, and only where nothing else was said | They are compared without types, added and dropped columns, and renames (`routes/rules.rs`) | `wrong_diff_says_nothing_of_a_new_check_beside_a_new_column`, `a_diff_speaks_of_a_definition_only_if_more_than_names_and_columns_changed` |
| "Nothing differs" after an insert into a contentless index with `columnsize=0` | It has no `_docsize` table, which stood for its rows | Its raw index is compared | `an_index_with_neither_text_nor_sizes_shows_that_it_changed` |
| A changed `UNIQUE` got no sentence if another table's column was renamed with the same two names | The fix above pooled all tables' renames | A rename counts only for its own table, and where a `REFERENCES` names that | `wrong_diff_hides_a_changed_constraint_beside_another_tables_rename` |
| A user's `notes_data` beside a contentless FTS4 table `notes` read as dropped | The fix above went by the name alone | It must be a shadow table | `wrong_diff_takes_a_table_for_part_of_a_contentless_index` |
