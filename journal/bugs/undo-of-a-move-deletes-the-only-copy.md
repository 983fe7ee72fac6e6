# An undo of a move deleted a row's only copy

**Found by** an independent tester, which was a model.

**How it showed.** A release archived a job, and a new job took its id. The undo couldn't put it back, and deleted it from the archive.

**Cause.** Each table was judged alone.

**Fix.** If a deleted row can't go back, its copies stay in the tables that the release may have written from its table. They are found by
pairing columns that have the same values. If none pair, all rows that the release inserted from there stay. Each is listed. A refusal was
the first idea, but one reused id would then keep every other table from being mended.

**Cost.** Both tables are read again, only if a row can't go back. After a copy that converts every column, some rows may be in both tables.

**Limits.** A copy is not recognized within the same table, or if an update or a trigger converted all its values. `--table` judges
only its own table.

**Test.** `loss_undo_of_a_move_deletes_a_rows_only_copy` and `the_copy_of_a_moved_row_stays_if_the_row_cannot_go_back`.
