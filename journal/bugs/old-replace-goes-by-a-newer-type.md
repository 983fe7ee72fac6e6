# An older client's REPLACE took a row by a newer type

- **Found by:** a lead from reading the code, which a case confirmed
- **How it showed:** After a unique column went from `TEXT` to `INTEGER`, a `TEXT` client's `REPLACE` of `'7'` deleted the row `'007'`. Its upsert overwrote
  that row, and its `INSERT OR IGNORE` stored nothing.
- **Cause:** A key's index goes by the newest type, and a retyped key counted as the one that the client's version had.
- **Fix:** The client's lens has a trigger that fails a write which meets a row by the newest type, unless one of the client's own keys singles that row out
  (`lens/key_guards`). It covers versions that are published already.
- **Not taken:** A second index in the older type's order. It would be built at each retype, and the write would still have to fail, as the newest key allows only one of the two rows.
- **Cost:** One more seek for each row that such a client inserts, or whose key it sets. A trigger can't tell the statement's conflict clause, so if the key
  is both retyped and gone, that client's plain insert of `'7'` beside `'007'` fails too.
- **Second fix:** The first went by the newest type in a key's formulas and filter. The trigger now computes the whole key as each version would. It also looks the
  other way, for a row that only the client's types match, as `'007'` does 7, and for one under a key that 0.3.1 took away. `OR IGNORE` then skips its row, and a
  `REPLACE` or upsert fails. Deleting that row in the trigger was not taken: it would lose its hidden values, and fire delete triggers.
- **Its cost:** Only statements that say what to do about a conflict look the other way (`clients::only_on`). A scan would make them quadratic after the common change from
  `INTEGER` to `TEXT`, so `spellings.rs` steps through the index by the texts that can spell the number. Among 20,000 rows, such a `REPLACE` took 200 to 1,900 of SQLite's
  steps with a key of one column. They do scan where no index can serve: for a formula or filter over a retyped column, and for a key that 0.3.1 took away.
- **Test:** `loss_old_clients_replace_takes_a_row_by_a_newer_type`, and `an_old_write_takes_no_row_that_only_a_newer_type_matches`. The differential test
  had expected the loss, as it compared each write with the newest version's table alone.
