# Notes that complete a push

Turso's clients push each changed row as a statement of their own making. A tester found writes lost or misplaced in silence. This is what
0.7.2 (JavaScript) and 0.8.4 (Python) sent to a proxy, which agrees with their source.

| On the phone | Pushed | Now |
| --- | --- | --- |
| A change to a row with no primary key | `WHERE rowid = ?`, though inserts carry no rowid | The row is found by its old values |
| A change of a text or composite key | In 0.7.2, the new key in both `SET` and `WHERE` | The old key is put in |
| `REPLACE`, or an upsert that a pull has replayed | A delete and an insert | An upsert, or a `REPLACE` if the key differs |
| A conflicting `UPDATE OR REPLACE` | The update alone | A trigger first deletes the row in its way |
| An update that sets an integer key, even to itself | Nothing, ever again | The phone's write fails |
| An infinite number | `null`, with no sign | The phone's write fails |
| Any write to a `WITHOUT ROWID` table | The client refuses it | The file's table has rowids |

## Options

- **Guess at the gateway.** It lacks the facts. A delete and an insert of the same integer key is often a new row, which must not inherit later columns.
- **Refuse such pushes.** That blocks all the phone's later writes, and Python has no `transform`.
- **Give keyless tables a key in the copy.** That changes `SELECT *`.
- **Have a trigger make the change and ignore the statement's own.** `changes()` and `RETURNING` would be wrong.
- **Have triggers note the missing facts.** The client pushes triggers' writes too. This was chosen. The gateway uses up the notes, so nothing is stored.

## What failed

A pull replays unpushed changes with the same faulty statements. The first plan was to refuse a wrong replay, but a failed one leaves the connection
unusable. So a replayed note makes its change itself.

The second plan paired each note with the next statement. In 0.7.2, a statement's cursor on its table of changes goes stale, and overwrites what
triggers record: of five rows' notes in a transaction, one survived. Triggers now leave a gap in that table's ids, and notes may trail their statement.
Finding the last id by a subquery cost 0.7 ms a row, and by `last_insert_rowid()` costs 0.04 ms.

Outside a transaction, 0.7.2 records a commit after each note, so `pushOperationsThreshold` cut pushes between a note and its change. That wiped later
columns, and deleted another writer's keyless row. Triggers now remove those records.

A trigger that names a rowid stops every `DROP COLUMN` on the phone, and one that names a column stops that column's. So own tables get fewer triggers.

Seeded random statements in both clients, with pulls and another writer, were compared with SQLite. They found a change that a second pull made
twice, and a note that was paired with a later update.

## Costs

- Two writers of one keyless row now get `CONFLICT`, even for different columns. A changed row looks just like another in its place.
- An insert that was ignored, and then a delete and an insert of that row, pass for a `REPLACE`.
- The triggers rest on the columns of `turso_cdc`, so try each new version of the clients.

One run each of a test build on a busy machine, with text keys and six columns, in JavaScript:

| | Before | After |
| --- | --- | --- |
| An empty file of 120 tables | 1.0 MB | 2.0 MB |
| A pull of a change to it | 30 to 45 ms | 170 to 290 ms |
| A pull with one table | 40 to 140 ms | 25 to 45 ms, with fewer rows |
| A row's insert, in bulk | 5 µs | 13 µs |
| A keyless row's update, in bulk, and its push | 3 and 67 µs | 25 and 220 µs |
