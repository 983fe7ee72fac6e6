# What Turso's sync clients never send

Open. The tests are those marked in `tests/clients/js/pushes.test.js`. Paths are in the crates `turso_core` and `turso_sync_engine`, at 0.7.2
(JavaScript) and 0.8.4 (Python). A push is made only from the client's table of changes, `turso_cdc`, and a pull rolls back all else.
[Notes](../push-notes.md) add to that table, but only from triggers that a pull has brought.

| What is lost or stops | Why no server can help |
| --- | --- |
| A trigger or a view | `translate/trigger.rs` and `translate/view.rs` write the schema's row with `None` for the cursor of changes: "no cdc for triggers", "no cdc for views". The same `trigger.rs` refuses a trigger on `sqlite_schema`, so a copy can't refuse them either |
| A table's new name | Both clients were seen to push no statement for it |
| Changes in a table or column that the client has made since its last pull | It has no triggers yet. `database_replay_generator.rs` sends only the rowid of a row with no key, and no rowid with its insert. In 0.7.2, `replay_values` sends only the new key. To refuse such a push would block for good the many that are right |
| Changes to a key with a NULL, across a pull | The replay matches with `=` in 0.7.2, and deletes all such rows before an insert in 0.8.4. Only what the replay did is pushed. Pushed first, both are corrected. A copy could refuse such rows, but that would stop inserts which work |
| An infinite number in an own table | `Value::Float` goes through `serde_json`, which writes `null` for either sign. An app's tables refuse it by a trigger. On an own table, that would stop the client from dropping any column that it names |
| An update that sets an integer key to itself, right after an insert that clashed with that row and recorded nothing later | Its record has no new row, so the client fails before it sends anything. To the trigger that refuses such updates, this one looks like an upsert, which a replay needs |

These two fail aloud, and could perhaps be mended:

- In 0.7.2 the notes of a statement's later rows come after all its changes. So a displaced row's delete comes too late, and a keyless upsert's
  insert isn't beside its note. In both clients, a pull can also fail to replay such an upsert, if its row has another rowid by then.
- The renaming of a column is recorded once for each trigger and index in the file. A push drops the repeats, but a pull's replay fails on them.
  With no trigger or index, it used to be lost in silence.

A pull whose replay fails, as on a `UNIQUE` conflict, leaves the connection unusable. Opened again, the file had all its unpushed rows.
