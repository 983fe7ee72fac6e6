# An undo gave reordered rows each other's values

**Found by** an independent tester, which was a model.

**How it showed.** A client closed a gap in an invoice's lines after a bad release. The undo gave each line the price of the one before.

**Cause.** Any delete and insert of one key in one record passed for a `REPLACE` of the same row.

**Fix.** In a client's record, the insert must directly follow the delete of its own key. A row that changes its key follows the delete of
the key that it came from. Changes are now also judged in order of time, where they had come in order of rowid.

**Cost.** Rows that a client deletes together and then inserts again are left and listed, even if they kept their keys.

**Test.** `loss_undo_gives_reordered_rows_each_others_values`, and `a_row_that_has_moved_to_anothers_key_does_not_get_its_values` for
shifts, swaps and `UPDATE OR REPLACE` in three kinds of table.
