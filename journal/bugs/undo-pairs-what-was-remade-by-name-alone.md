# An undo paired what a release remade by name alone

**Found by** an independent tester, which was a model, in the fix of [an earlier bug](undo-sees-only-todays-tables.md).

**How it showed.** After a release remade two tables, Ann's job came back as that of Zed, who had got her id. Old ids went into a remade column that
refers to another table, and text into an `INTEGER`. An old value that broke a new `CHECK` kept the rest of its row from going back.

**Cause.** Reused ids were sought only under the new table's id, which has no deletes. Columns were paired whatever their definitions.

**Fix.** A remade parent is compared with the table that it replaced. A column is paired only if it converts no value, has the same foreign keys,
and has no new `CHECK`, `NOT NULL` or `UNIQUE`. A table is paired only if all its columns with old names are.

**Cost and limits.** Clauses are compared word for word, so a reworded one leaves the column empty, as in 0.4.0. Unique indexes are not compared.

**Tests.** `wrong_undo_of_remade_tables_gives_a_row_a_stranger`, `stop_undo_keeps_damage_beside_a_redefined_column` and
`a_remade_column_gets_the_old_values_only_if_it_is_defined_alike`.

**Still open, with no fix tried.** Both have cases that are marked to fail.

- `stop_undo_keeps_damage_once_a_column_in_its_where_is_dropped` came with the earlier fix. `SET state = 'void' WHERE legacy = 1` is also how a flag
  is moved, and then the cell is its only copy. Leaving and listing the cell does less harm than the loss that the earlier fix ended.
- `wrong_undo_skips_a_wiped_column_that_a_where_read`. A release's recorded effects don't tell a read in a filter from a copy.
