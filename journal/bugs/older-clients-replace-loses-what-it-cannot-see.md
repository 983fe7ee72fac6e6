# An older client's `REPLACE` loses what it can't see

- **Found by:** a tester of 0.5.0, which was a model
- **How it showed:** A `REPLACE` by a unique key never reached a converted column, and a lookup kept its old id. Others deleted the row's children in a newer table,
  wiped the columns that only a table's copy had, or deleted another row by a newer unique key that a trigger filled.
- **Cause:** SQLite deletes the row and inserts another, and every trigger inherits the `REPLACE`. We kept only the row's own hidden columns, and guessed from the triggers' text which of them to empty.
- **Fix:** The insert now reads the row that it replaces (`sqlite/src/replacing.rs`), and the lens marks the triggers that write what the client can't see (`lens/saves.rs`).
  Those take the write for an update of the columns that changed. A foreign key that the client lacks takes no action if its parent's key stays, and the write fails if the key changes from under children.
  A trigger that only inherits the `REPLACE` deletes no row by a newer key, and keeps the columns that it doesn't list.
- **Tried and dropped:** These went no further than a design. Emptying a derived column when its inputs change needs proof that the insert's trigger will fill it, which is the guess that had failed.
  Only skipping the cascade doubles the rows that an insert's trigger adds to a child. Firing the delete's triggers when the key changes can remove the new row, if they go by another key.
- **Wrong guesses:** A tester of this fix, also a model, broke several. Letting a trigger keep its own `OR IGNORE` spared a lookup's entry, but left a table's copy stale, so it inherits the `REPLACE` again.
  Children that an insert's trigger makes were doubled where no update's trigger could take over, so those are still deleted first. A `BEFORE` trigger can convert too.
  The tester also had a `RAISE(IGNORE)` in an update's trigger skip the insert's, and a trigger that seeds a row reset it.
- **Cost:** Such a `REPLACE` seeks its row once more. Every insert of that client into such a table is compiled as for a table with a trigger.
- **Left to [a later fix](older-clients-replace-is-judged-trigger-by-trigger.md):** If a `REPLACE` gives a row another id, a copy that lacks the unique key keeps the old row too, as in SQLite. With `recursive_triggers` on, every trigger sees a delete and an insert.
  In a table with no `INTEGER PRIMARY KEY`, triggers that go by the rowid also see an insert, which leaves a stale entry in a newer search index.
- **Tests:** `versions/saves.rs` and `versions/laws`, `loss_replace_by_a_unique_key_never_reaches_a_converted_column`, and the three cases `loss_older_clients_replace_*`.

## A fault in the fix

The sanitized build stopped at one of SQLite's assertions: `OP_NotExists` got a key that was no integer. The fix
sought the replaced row by its rowid whenever the insert keeps hidden columns, and did so in a `WITHOUT ROWID` table
too. The ordinary build's tests had passed. `seek_replaced` now asks whether the table has rowids. Without that,
`saves::a_converted_column_follows_whichever_key_finds_the_row` fails in the sanitized build.
