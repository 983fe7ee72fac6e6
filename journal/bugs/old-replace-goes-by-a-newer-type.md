# An older client's REPLACE took a row by a newer type

- **Found by:** a lead from reading the code, which a case confirmed
- **How it showed:** After a unique column went from `TEXT` to `INTEGER`, a `TEXT` client's `REPLACE` of `'7'` deleted the row `'007'`. Its upsert overwrote
  that row, and its `INSERT OR IGNORE` stored nothing.
- **Cause:** A key's index goes by the newest type, and a retyped key counted as the one that the client's version had.
- **Fix:** The client's lens has a trigger that fails a write which meets a row by the newest type, unless one of the client's own keys singles that row out
  (`lens/merged_keys.rs`). It covers versions that are published already.
- **Not taken:** A second index in the older type's order. It would be built at each retype, and the write would still have to fail, as the newest key allows only one of the two rows.
- **Cost:** One more seek for each row that such a client inserts, or whose key it sets. A trigger can't tell the statement's conflict clause, so if the key
  is both retyped and gone, that client's plain insert of `'7'` beside `'007'` fails too.
- **Left:** A key's formulas, and a partial index's filter, go by the newest type for every client.
- **Test:** `loss_old_clients_replace_takes_a_row_by_a_newer_type`, and `an_old_write_takes_no_row_that_only_a_newer_type_matches`. The differential test
  had expected the loss, as it compared each write with the newest version's table alone.
