# Narrow restores overlook indexes that only triggers keep (open)

- **Found by:** an independent tester, which was a model.
- **How it showed:** After `--table`, searches missed the restored rows. After `--only-deleted`, an edited row was found twice.
- **Cause:** An index was known only by its `content` option. Any other's entries were paired by rowid, which changes when a trigger replaces one.
- **Tried, and undone:** Taking a virtual table for an index if a table's triggers add and delete its entries. It went back whole with the only table that kept it, and
  otherwise the triggers' steps were sent as statements. A second tester showed that this silently lost what the app or another table's triggers had put in an entry,
  erased later direct writes to the index, and indexed a row that an update trigger had taken out. That is worse than the bug.
- **Wrong guess:** That an entry is what inserting its row would give.
- **Considered, and not built:** Taking that path only where replaying the triggers reproduces the index both at the moment and now. A restore's files usually hold only the rows that
  changed, so a replay on them lacks other entries, and the rows that triggers read. A write during the restore could also change the verdict between `plan` and `correct`.
  Such a fix needs whole files, and a new plan when the verdict changes.
- **Also tried, and undone:** Two refusals. `--table` was refused if the index had changed, and so had the table's rows or a column that such a trigger names. `--only-deleted`
  was refused if entries would come back, and a row was edited whose update trigger inserts an entry with no rowid. A third tester showed that they stopped restores which 0.4.0 gets
  right: if a trigger has any `SELECT`, if an own table has got a column, or if the edited row's entry kept its rowid. The advice, to restore the index first, erased other tables'
  newer entries of a shared one. They also missed a trigger that writes through a view, and an index that is newer than the moment. A trigger's text doesn't show whether an entry will be wrong.
- **Test:** `wrong_table_restore_leaves_a_trigger_kept_search_table_behind`, `wrong_only_deleted_indexes_an_edited_row_twice`,
  `wrong_narrow_restore_leaves_standalone_indexes_out_of_step`, `wrong_table_restore_still_leaves_some_trigger_kept_indexes_behind` and
  `wrong_table_restore_of_a_remade_table_leaves_a_shared_index_behind` are marked to fail.
  A fix must keep `loss_only_deleted_loses_text_that_the_app_put_in_an_index`, `loss_table_restore_wipes_tags_from_a_search_index`,
  `loss_table_restore_erases_later_writes_to_its_index`, `stop_narrow_restore_is_refused_though_its_index_would_be_right` and `wrong_only_deleted_indexes_a_hidden_row` holding.
