# An undo of a move deleted a row's only copy

**Found by** an independent tester, which was a model.

**How it showed.** A release archived a job, and a new job took its id. The undo couldn't put it back, and deleted it from the archive.

**Cause.** Each table was judged alone.

**Fix.** If a deleted row can't go back, its copies stay in the tables that the release may have written from its table. They are found by
pairing columns that have the same values. If none pair, all rows that the release inserted from there stay. Each is listed. A refusal was
the first idea, but one reused id would then keep every other table from being mended.

**Cost.** Both tables are read again, only if a row can't go back. After a copy that converts every column, some rows may be in both tables.

**Test.** `loss_undo_of_a_move_deletes_a_rows_only_copy` and `the_copy_of_a_moved_row_stays_if_the_row_cannot_go_back`.

**What its tester found.** New ids were paired with old ones though the copy was sorted
(`loss_undo_of_a_converting_move_keeps_the_wrong_copy`). Ids now pair only if the statement copies them.
The fix also kept rows that were made after the deleted row was gone
(`wrong_undo_keeps_bad_rows_as_copies_of_an_unrelated_row`), so the order of statements now counts.
Rows that were made before the delete are told apart by a column that the statement fills from one of the source's, such as its id.

**Converted copies, merges and `--table`.** A copy that a trigger converted was deleted (`loss_undo_deletes_a_copy_that_a_trigger_converted`). Keeping all that
triggers insert during a delete also kept an audit log's entries for rows that did go back, so it was taken out. Now a copy stays if its text has
a word or number that only the missing rows had. So a log keeps its entry for a missing row, and
`rows_that_triggers_and_cascades_changed_go_back_unless_a_foreign_key_would_break` now expects that. A table may hold copies of its own rows, and
`--table` reads the tables from which its rows came (`a_copy_stays_if_it_was_converted_or_merged_or_its_table_is_undone_alone`).

**Encoded copies.** One that a trigger encoded or computed shares no word with its original (`loss_undo_deletes_a_copy_that_a_trigger_encoded`). If a delete trigger
inserts a row's values into a table, and no copy of a missing row is found there, all that the release inserted there now stays and is listed. The first try went by the
recorded effects. It kept a log's entries for rows that did go back, as a cascade also reads its child's columns. So it goes by the trigger's text.

**Still open.** A copy that an update encoded is still blanked (`loss_undo_deletes_a_copy_that_an_update_encoded`, marked to fail). Keeping every cell that was computed from
the table would also keep each count and total of its rows. A trigger's encoded copy also goes if another missing row's was recognised, or if the trigger is the database's own.
The missing row is always listed with its values.
