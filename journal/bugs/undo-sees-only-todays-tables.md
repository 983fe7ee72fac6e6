# An undo saw only today's tables and columns

**Found by** an independent tester, which was a model.

**How it showed.** It removed rows and values that the release had moved out of a table or column that it dropped. It was silent about damage to an
own table that was rebuilt since, to a column that was dropped since, and to a column that a rebuild forgot to copy. It failed with `UNAVAILABLE`
if an added column had been dropped.

**Cause.** It went through today's tables and columns by id, and looked for moves only among deleted rows. `pragma_table_info` omits a dropped column.

**Fix.** Rows and cells that the release's statements fill from something that is dropped by now stay, and are listed. So are its changes to what is
no longer stored. A column or table that it made anew under an old name, without reading the old one, gets the old values back.

**Cost and limits.** It goes by statements, so a cell that was damaged by a formula or filter over a dropped column stays too, unless it is blank.
So do other rows that the release inserted into the same table. The rows of a rebuilt own table are listed and not put back, since nothing
records which new column stands for which old one. A table that was made anew with another primary key gets no rows back.

**Tests.** `loss_undo_deletes_rows_that_came_from_a_dropped_table`, `loss_undo_skips_an_own_table_that_was_rebuilt`,
`wrong_undo_overlooks_damage_to_a_column_that_was_moved_since`, `wrong_undo_is_silent_about_a_column_that_a_rebuild_wiped`,
`stop_undo_fails_once_an_added_column_was_dropped` and `what_was_wiped_goes_back_and_what_came_from_a_dropped_column_stays`.

**Planted bugs.** Five tests in `undo.rs` had never been seen to fail. Each did with one part switched off.

| Test | Switched off |
| --- | --- |
| `a_copy_stays_if_it_was_converted_or_merged_or_its_table_is_undone_alone` | Knowing a copy by its words |
| `what_was_wiped_goes_back_and_what_came_from_a_dropped_column_stays` | Pairing a wiped column with its forerunner |
| `a_remade_column_gets_the_old_values_only_if_it_is_defined_alike` | Comparing their definitions |
| `an_index_over_a_join_finds_its_parents_for_as_long_as_it_needs_them` | Putting parents first |
| `a_row_goes_back_once_the_release_that_gave_away_its_parents_id_is_undone` | Finding the ids that a later release gave away |
