# A restore destroyed more than it said

**Found by:** the tester of the console.

**How it showed:** A preview didn't count the rows of tables that it would drop or make anew. The link that undoes a
restore of one table restored all. The result hid rows that were left out, and an empty preview or diff under a filter
spoke of all rows.

**Cause:** Only rows that were written were counted, and the console's sentences ignored the restore's scope.

**Fix:** Rows that go with a table are counted, and so are those of virtual tables. The undoing keeps the restore's
table, in the command too, and each sentence names its scope.

**Data that it has reached:** None.

**Cost:** Such a preview reads the tables that it would drop.

**Test:** `a_preview_counts_the_rows_of_tables_that_are_dropped_or_made_anew`, and two tests in
`console-restore.test.js`.

An R*Tree's rows are compared through the virtual table, so a restore that changes one reads all of the database's
R*Trees (`a_preview_shows_a_box_that_has_only_moved`).
