# An undo reverts a cell that a client set to the value that it had

- **Found by:** an independent tester, which was a model
- **The lead:** A release sets a price to 0, a client then sets it to 0, and `--undo-upgrade` puts the old price back.
- **Cause:** History has each changed row whole, and not which columns its statement named. So the undo compares values.
- **Not changed:** Telling the two apart needs the assigned columns in each record. Clients that save every column of a row would then keep
  the harm in each row that they had touched.
- **The attempt:** Two databases were given `SET price = 0, note = 'seen'` and `SET note = 'seen'`. They need different outcomes, and their rows'
  histories came out equal in each operation, value and changed column. So no rule that reads today's history can serve both.
- **Considered, and not built:** An update that changes nothing must have set some cell to its own value, so the undo could leave that row. That
  misses the case above, and one `UPDATE jobs SET urgent = 0` would keep the harm in nearly every row.
- **Left to try:** Logging the assigned columns, which changes the formats of records and of the lake.
- **Test:** `loss_undo_reverts_a_cell_that_was_set_to_its_own_value`, which is marked to fail.
