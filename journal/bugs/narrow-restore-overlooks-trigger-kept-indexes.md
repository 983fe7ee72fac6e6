# Narrow restores overlook indexes that only triggers keep (partly open)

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
- **Fix:** Two refusals, which write no entry. `--table` is refused if the table differs in its rows or in a column that such a trigger names, and the index differs too.
  Once the index has been restored by itself, the table follows. `--only-deleted` is refused if entries would come back, and a row was edited whose update trigger inserts
  an entry with no rowid. The edit must be of a column that the trigger names, unless more entries than rows would come back.
- **Cost:** `--table` and then filling the index again no longer works in one step. Writes to the index must stop between the two restores.
- **Still open:** `--only-deleted` leaves out an entry whose rowid is taken, and any of an R*Tree. With `--table` it brings back none. Refusing those would leave no way to
  get deleted rows back in place. An update that changes no value also moves an entry, and is not noticed.
- **Tests:** `a_table_goes_back_only_after_an_index_that_its_triggers_would_have_changed`, `deleted_rows_come_back_unless_an_edited_row_would_be_indexed_twice`,
  `wrong_table_restore_leaves_a_trigger_kept_search_table_behind`, `wrong_only_deleted_indexes_an_edited_row_twice` and `wrong_table_restore_of_a_remade_table_leaves_a_shared_index_behind`.
  `wrong_narrow_restore_leaves_standalone_indexes_out_of_step` is marked to fail. The last two took only a restore that went through, and now take this refusal too.
  A fix must keep `loss_only_deleted_loses_text_that_the_app_put_in_an_index`, `loss_table_restore_wipes_tags_from_a_search_index`,
  `loss_table_restore_erases_later_writes_to_its_index` and `wrong_only_deleted_indexes_a_hidden_row` holding.
