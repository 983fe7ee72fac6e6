# An undo reverts a cell that a client set to the value that it had

- **Found by:** an independent tester, which was a model
- **The lead:** A release sets a price to 0, a client then sets it to 0, and `--undo-upgrade` puts the old price back.
- **Cause:** History has each changed row whole, and not which columns its statement named. So the undo compares values.
- **Not changed:** Telling the two apart needs the assigned columns in each record. Clients that save every column of a row would then keep
  the harm in each row that they had touched.
- **The attempt:** Two databases were given `SET price = 0, note = 'seen'` and `SET note = 'seen'`. They need different outcomes, and their rows'
  histories came out equal in each operation, value and changed column. So no rule that reads today's history can serve both.
- **Built, and thrown away:** An update that changes nothing is logged all the same, with the whole row. It must have set some cell to its own value, so the undo left and
  listed that row. That kept a lone `SET price = 0`. But `SET urgent = 0` gave the very same history, and so kept the release's harm in a row whose price nobody had
  chosen. Such writes are far more common. And `SET price = 0, urgent = 1` was still reverted.
- **What it does now:** A note names each table in which a row goes back that a client has saved since (`it_says_so_if_a_client_may_have_chosen_a_value_that_goes_back`).
  That ends the silence, and is no fix. It names no keys, since an undo of a whole app prints each different note.
- **Left to try:** Logging the assigned columns, which changes the formats of records and of the lake.
- **Test:** `loss_undo_reverts_a_cell_that_was_set_to_its_own_value`, which is marked to fail.
