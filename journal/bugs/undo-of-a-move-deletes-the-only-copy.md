# An undo of a move deleted a row's only copy

**Found by** an independent tester, which was a model.

**How it showed.** A release archived a job, and a new job took its id. The undo couldn't put it back, and deleted it from the archive.

**Cause.** Each table was judged alone.

**Fix.** If a deleted row can't go back, its copies stay in the tables that the release may have written from its table. They are found by
pairing columns that have the same values. If none pair, all rows that the release inserted from there stay. Each is listed. A refusal was
the first idea, but one reused id would then keep every other table from being mended.

**Cost.** Both tables are read again, only if a row can't go back. After a copy that converts every column, some rows may be in both tables.

**Limits.** A copy is not recognized within the same table, or if an update converted all its values. `--table` judges
only its own table.

**Test.** `loss_undo_of_a_move_deletes_a_rows_only_copy` and `the_copy_of_a_moved_row_stays_if_the_row_cannot_go_back`.

**What its tester found.** New ids were paired with old ones though the copy was sorted
(`loss_undo_of_a_converting_move_keeps_the_wrong_copy`). Ids now pair only if the statement copies them.
The fix also kept rows that were made after the deleted row was gone
(`wrong_undo_keeps_bad_rows_as_copies_of_an_unrelated_row`), so the order of statements now counts. Rows made from the table before the delete still stay.

**Still open.** A copy that a trigger converted is deleted (`loss_undo_deletes_a_copy_that_a_trigger_converted`, marked to fail). Keeping all that
triggers insert during a delete passed that case, but also kept an audit log's entries for rows that did go back, so it was taken out.
