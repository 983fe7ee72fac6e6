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

## Recorded requests

Both clients were run through a proxy against 0.4.0, on `t(id TEXT PRIMARY KEY, a, b)` with the row `('k', 1, 2)`. The first run of each
pair was recorded. That the second sends the same follows from the source, and its bytes were not compared.

| A run | Its push's changes | A run that sends the same, and needs another outcome |
| --- | --- | --- |
| `ALTER TABLE t RENAME TO u` | None | One that does nothing |
| `PRAGMA user_version = 7`, `CREATE VIEW` and `CREATE TRIGGER` | None | One that does nothing |
| `CREATE TABLE c AS SELECT * FROM t` | `CREATE TABLE IF NOT EXISTS c (id TEXT, a, b)`, ending at change 1 | `CREATE TABLE c (id TEXT, a, b)` |
| An upsert that sets `a = 5` | An upsert of every column with `'k', 5, 2`, ending at change 1 | An upsert that sets `a = 5, b = 2` |

The last is no proof that a server can do nothing. A trigger for each column in the file could note which an upsert sets. That was
not built, as every pull pays for each trigger. Comparing old and new values would lose a write of an unchanged value.

These were not mended either:

- Turso's first download writes over any file that lacks its metadata, and sends the same request as for no file. libSQL asks for generation 1, and
  is refused. Both are from reading the source, and `loss_first_sync_discards_the_rows_of_a_plain_file` shows the first.
- A temporary table's rows are pushed under its bare name.

[An independent reader](../beyond-any-server.md#sync) later compared both runs of each pair byte for byte.

## More pairs

The first two were run with both clients through a recording proxy. The pushes' paths and bodies were equal, apart from the names and ids of the database and the client.
Nobody else has checked these yet.

| Bug | One run | The other |
| --- | --- | --- |
| A temporary table, after a pull | A temporary `t`, an insert into it, a pull and a push | The same with no temporary table |
| A keyless row of a file of 0.4.0 (`loss_finalized_cluster`), recorded against 0.4.0 | The phone pulls, and the office inserts a row. The phone inserts one, pushes, deletes its own and pushes | The office inserts first, and the phone deletes the office's |
| A moved column in such a file (`loss_first_pull_after`), by reading | A file of version 1 pulls at version 2 | A file of version 2 does |

- The replay skips the `CREATE TABLE` of a name that exists, so no trigger sees it. Only a note of every ordinary write could tell the rows apart, which would double each push.
- 0.4.0 did not record which pull was whose. Refusing each change by rowid was tried, and stranded files that were right.
- A revision of 0.4.0 is a copy's random id and a count, and the copy went with its node's restart. Failing the pull wherever any version has moved a column would stop every app that pulls before it pushes, though its files never changed version.

## Two attempts

**A note of every write,** to tell a temporary table's rows. A trigger that took the shortest such note was made in each client's file. The client then inserted 5,000 rows of three columns, and pushed.
These are the ranges of three alternating runs, with a test build on a busy machine.

| | Without | With the note |
| --- | --- | --- |
| The push's size | 2.08 MB | 3.32 MB |
| The inserts, in JavaScript | 0.08 to 0.25 s | 0.25 to 0.29 s |
| The inserts, in Python | 0.05 to 0.08 s | 0.12 to 0.17 s |
| The push, in JavaScript | 0.70 to 1.00 s | 1.11 to 1.49 s |
| The push, in Python | 0.42 to 0.63 s | 0.64 to 0.70 s |

So a push of such rows would reach its limit a third sooner, and some that fit today would fail for good. The check was not built, since by reading it refuses sound pushes.
A row has no note if it was written in a table that the phone made since its last pull, or in a file of 0.4.0. After the replay, such a row looks just like a temporary table's.
One note for each transaction has the same fault.

**A keyless row of a file of 0.4.0.** A refused pull must leave a way on, and the only one is to push first. So the marked case was run with no pull. Both clients' pushes deleted the office's row, with no error.
The push must therefore be refused too, and only for a rowid above any that the file can have pulled. Nothing records each table's last rowid at finalizing. The first rowid that the home gave the file's own rows won't do: the office's row lies below it,
as does every row that the file has pulled.
