# Narrow restores overlooked indexes that only triggers keep

- **Found by:** an independent tester, which was a model.
- **How it showed:** After `--table`, searches missed the restored rows. After `--only-deleted`, an edited row was found twice.
- **Cause:** An index was known only by its `content` option. Any other's entries were paired by rowid, which changes when a trigger replaces one.
- **Fix:** A virtual table is an index too if a table's triggers add and delete its entries. It goes back whole with the only table that keeps it. Otherwise the triggers'
  steps are sent as statements. `--only-deleted` brings entries back by themselves only where the triggers name their rowids.
- **Cost:** Entries that were deleted directly from an index whose rowids are left to chance come back only if `--table` names it. A row gets the entry that inserting
  it would give, even if an update trigger had given it another.
- **Wrong guess:** That named rowids need no steps. A row with a text key may come back under a new rowid.
- **Test:** `wrong_table_restore_leaves_a_trigger_kept_search_table_behind`, `wrong_only_deleted_indexes_an_edited_row_twice`,
  `wrong_narrow_restore_leaves_standalone_indexes_out_of_step` and `wrong_table_restore_of_a_remade_table_leaves_a_shared_index_behind`.
