# A narrow restore gave rows to a stranger, or miscounted them

**Found by:** the review of 0.3.0, and the tester of releases.

**How it showed:** Children came back under a newer row that had their parent's id, or with no parent. A parent that
an earlier restore had brought back passed for a stranger. A row with no key was skipped uncounted, or came back
twice.

**Cause:** Any delete and insert in one transaction passed for a `REPLACE`, and any in two for a stranger. `--table`
never looked for reused ids, at generated keys, or at a parent whose table had been altered. A table that was made
again passed for the old one. `--only-deleted` kept its plan through the writes that came before its `BEGIN`.

**Fix:** `restore/reuse.rs` follows each id. A row is the same if it returns with values that it has had, or if one
transaction replaced it under an id that SQLite would not have chosen. Foreign keys are read by SQL, from each file's
own definition. Rows with no key are matched by value only where rowids have changed, and an update among them refuses
the restore. `--only-deleted` plans again after any write.

**Tried and dropped:** Adjacent changes don't prove a `REPLACE`: a cascade comes between its two, and a delete and an
insert can be adjacent.

**Data that it has reached:** Each restore is in the history, and can be undone.

**Cost:** `--table` reads the changes since the moment once more. On a busy database `--only-deleted` holds writers
back for a second plan. A `REPLACE` of a table's last row can't be told from a stranger, so its deleted children are
left out and counted.

**Test:** `wrong_only_deleted_joins_children_to_a_stranger`, `wrong_table_restore_joins_children_to_a_stranger`,
`wrong_only_deleted_after_table_is_made_again`, `wrong_restored_parent_is_taken_for_a_stranger`,
`wrong_restore_gives_children_to_a_parent_made_meanwhile`, `wrong_overlapping_restores_bring_rows_back_twice`,
`wrong_only_deleted_doubles_an_updated_keyless_row`, `loss_only_deleted_skips_a_keyless_row_in_silence`,
`promise_table_restore_breaks_a_foreign_key`, `promise_table_restore_ignores_a_generated_foreign_key`, and the tests
in `narrow_restores.rs`.

**What the first fix got wrong,** as the tester of fixes found: it looked for a live row only eight ids up, and took
every edited row of a rebuilt table for a stranger (`loss_only_deleted_takes_a_replaced_parent_for_a_stranger` and
`loss_only_deleted_takes_an_edited_parent_for_a_stranger_after_a_rebuild`). A rebuild that changes a row's values still
makes it one.

It also read the keys of `--only-deleted` from the moment's schema, though today's stays
(`promise_only_deleted_breaks_a_foreign_key_added_since` and
`loss_only_deleted_leaves_all_children_out_once_their_parent_is_renamed`).

A foreign key that only older clients have was checked when its parent went back, but not when its child did. So `--table` and `--only-deleted`
brought back rows that those clients saw under a newer parent, if the key had no action. It now counts like any other, also if its parent is
dropped too, unless the row has that reference already (`wrong_restore_of_children_breaks_a_dropped_columns_key`).
