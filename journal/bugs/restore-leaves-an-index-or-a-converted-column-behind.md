# A restore left a search index or a converted column behind

- **Found by:** a tester of 0.5.0, which was a model.
- **How it showed:** After one table was restored, an index over a join still found the wrong name. An undo put back pounds and not the
  cents that triggers kept from them. Neither raised a doubt.
- **Cause:** A table counted as part of an index's view only if its insert trigger added to the index. What a trigger writes to its own
  table was left out of the links between tables.
- **Fix:** Every table that the view reads counts, so the index is rebuilt. Each column is compiled alone, to find the columns that triggers
  compute from it. An undo raises `follows:T` if such a trigger is newer than the undone state, and only the source goes back.
- **Cost and limits:** A trigger that only stamps a row reads no value, and raises no doubt. A table whose updates read its own rows costs
  one more compiled statement for each column.
- **Tests:** `wrong_table_restore_leaves_a_search_index_over_a_join_behind`,
  `wrong_undo_puts_back_one_of_two_converted_columns_with_no_doubt`.
