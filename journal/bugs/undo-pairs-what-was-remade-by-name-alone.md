# An undo paired what a release remade by name alone

**Found by** an independent tester, which was a model, in the fix of [an earlier bug](undo-sees-only-todays-tables.md).

**How it showed.** After a release remade two tables, Ann's job came back as that of Zed, who had got her id. Old ids went into a remade column that
refers to another table, and text into an `INTEGER`. An old value that broke a new `CHECK` kept the rest of its row from going back.

**Cause.** Reused ids were sought only under the new table's id, which has no deletes. Columns were paired whatever their definitions.

**Fix.** A remade parent is compared with the table that it replaced. A column is paired only if it converts no value, has the same foreign keys,
and has no new `CHECK`, `NOT NULL` or `UNIQUE`. A table is paired only if all its columns with old names are.

**Cost and limits.** Checks are compared word for word, so a reworded one leaves the column empty, and its old values are [listed](undo-is-silent-about-what-it-does-not-pair.md). Unique indexes are not compared.

**Tests.** `wrong_undo_of_remade_tables_gives_a_row_a_stranger`, `stop_undo_keeps_damage_beside_a_redefined_column` and
`a_remade_column_gets_the_old_values_only_if_it_is_defined_alike`.

**What that broke.** A second tester, also a model, found two undos that left too much.

- A foreign key that was spelled otherwise, or `NOT NULL` on an id, kept a whole table from coming back. Keys are now compared by their columns and their
  parent, which is followed through a rename (`stop_undo_skips_a_remade_table_whose_foreign_key_is_spelled_otherwise`).
- A row that the release seeded counted as a stranger, though the same undo made it the old row again, so its children stayed out. A parent is now the old row
  if the undo writes it, it ends up with all of its old values, and its table has no added column (`stop_undo_leaves_out_children_of_a_remade_tables_seeded_row`).
  With an added column, the children are still left and listed.

At first the old values alone were enough, with added columns blanked. A third tester, also a model, showed that this gave Cy's job to a newcomer who had her id and differed only in
newer columns (`wrong_undo_gives_a_row_to_a_stranger_who_differs_only_in_newer_columns`, `a_row_gets_no_stranger_who_differs_only_in_an_added_column`).

**Still open: a parent that a later release or a client remade** gives a row a stranger, in 0.4.0 too. The second tester found it.

- **Tried, and undone:** The parent was followed back through each remake, and its rows were compared by the columns that kept their names. That took each row that a rebuild had
  copied with other values for a stranger. So children stayed out after an ORM's retype, a `coalesce`, or two plain rebuilds with an edit between, all of which 0.4.0 gets right.
  It also missed a parent that was remade with other column names, renamed away, replaced under another name, or swapped for an older table.
- **Wrong guess:** That a copied row keeps its bytes. A fix must know which rows were copied, and keep `stop_undo_leaves_out_children_of_a_parent_that_was_copied_since` holding.
- **Marked to fail:** `wrong_undo_gives_a_row_a_stranger_in_a_table_that_a_later_release_remade`, `wrong_undo_still_gives_a_row_a_stranger_in_a_parent_remade_otherwise`,
  `a_row_gets_no_stranger_in_an_own_table_that_was_remade_since` and two parts of `a_row_goes_back_to_a_table_that_was_remade_since_only_if_its_parent_is_there`.

**Still open, with no fix tried.** `stop_undo_keeps_damage_once_a_column_in_its_where_is_dropped` came with the earlier fix, and is marked to fail.
`SET state = 'void' WHERE legacy = 1` is also how a flag is moved, and then the cell is its only copy. Leaving and listing the cell does less harm than
the loss that the earlier fix ended.
