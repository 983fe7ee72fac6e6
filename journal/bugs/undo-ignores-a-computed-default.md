# An undo left out deleted rows beside a computed default

**Found by** an independent tester, which was a model.

**How it showed.** After a release with Prisma's `@default(now())`, `--undo-upgrade` brought back no deleted row, and exited with 0. If the column
could be NULL, the rows came back with NULL.

**Cause.** A column that the old rows lacked got the value that older rows show, which is NULL unless the default is a constant.

**Fix.** Such a column is left out of the insert, so that SQLite gives the default. It is also left out where a later insert is compared with
the deleted row. Without that, a repeat would have put a row with no key back a second time.

**What the fix broke.** That comparison went by today's defaults, so its tester got the row twice by changing the default between two undos
(`wrong_repeated_undo_brings_a_row_back_twice`). It now leaves out every added column, in any row that a restore wrote.

**Test.** `stop_undo_leaves_out_deleted_rows_beside_a_computed_default` and
`a_deleted_row_takes_the_computed_default_of_a_later_column_and_comes_back_once`.
