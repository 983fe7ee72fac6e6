# Our triggers kept a phone from altering its tables

**Found by** the engineer who added [the notes](../push-notes.md), which made it.

| How it showed | Cause | Fix |
| --- | --- | --- |
| A pull failed to replay a `RENAME COLUMN` | Turso records it once for each trigger whose text it rewrites | It ignores objects named `__turso_internal_*`, so ours are. One idle trigger for each table keeps a plain name, as with none the renaming is lost, which it was in 0.4.0 |
| `DROP COLUMN` failed beside a keyless table | Turso checks every trigger's columns, and knows no rowid | Triggers read rowids through views. A replayed note changes rows by their values, and a trigger passes over all but the chosen one |

**Cost.** A pull that replayed 500 updates of a keyless table of 10,000 rows took 0.1 s in 0.4.0, and 4 to 5 s with the first notes. It now took 5 to 10 s,
on a much busier machine. These are single runs.

**Test.** "a column is dropped beside tables with no key" and "pulls replay the renaming of columns" in `pushes.test.js`.

**What failed.** An alias hides a rowid from 0.7.2, but not from 0.8.4. The `ON` of an `UPDATE … FROM` can't see the target. Turso checks a view by its unquoted name.
A column that a trigger qualified by its table broke every update of a keyless table with a capital in its name.

**Still open.** Each fails aloud on the phone, and the first two have marked tests.

- `ALTER TABLE` fails between the `DROP TABLE` of a table with no key and a sync. The trigger that replays its notes is on another table, and so outlasts it.
  Both clients check the target of every statement in every trigger. The trigger can't be on the table itself, as the faulty replayed statement finds no row. A made-up insert could
  fire it there, but an app's `transform` would see that as a row. A recorded `CREATE TEMP TRIGGER` would exist only in the replay, but the client aborts at DDL if it has a `transform`.
  These are from reading the source. Without the trigger a pull loses changes in silence, which is worse. The error now says to sync first.
- A keyless table's own columns can't be dropped, as its notes need them all.
- By reading, a column that a view names is renamed twice in a replay. Push first.

A trigger may name a rowid in a subquery, if the outer query's table has a column of that name. So a replay now looks first at the note's own rowid, and reads the table once where it did twice.
In single runs of 200 updates among 10,000 rows, a pull fell from 1.3 to 0.7 s in JavaScript, and from 1.0 to 0.8 s in Python. An `UPDATE` has no outer query, so its scan remains.

These two, and the slow pulls, were weighed again against the clients' source, and the notes stay: without them a change reaches another row in silence. A trigger whose row in `sqlite_schema` named the dropped
table would go with it, but stock SQLite checks that name as it opens a file. An index on a keyless table's columns could speed the replay, but would change the order of unordered queries. Neither was tried.

`stop_pull_of_many_edits_of_rows_with_no_key_is_slow` is marked. With 1,000 edits among 20,000 rows, one run on a busy machine took 5.0 s, against 0.9 s with a key.

## Own tables with a key lost their replaying trigger

**How it showed.** After `DROP TABLE` of a table with a text key, every `ALTER TABLE` but `ADD COLUMN` failed. In 0.4.0 a `DROP COLUMN` then worked and synced.
A rebuild's rename also worked there, though its push then failed for good.

**Fix.** The trigger was undone for own tables, but not back to the old loss. Their notes have only the key's columns, and a replayed one is passed over by Turso 0.8, whose own replay is sound.
In Turso 0.7 it fails the pull, and says to push first. A change of case in a `NOCASE` key takes no note, as that client finds its row. This also ended
[a failing pull](pull-fails-after-a-phone-drops-a-column-or-an-index.md) and [an abort](failed-insert-aborts-the-app.md).

**Cost.** From JavaScript, a pull now fails if the file has an unpushed change of a text or composite key in an own table. 0.4.0 lost that change in silence, so no app that worked is stopped.
`stop_pull_fails_after_a_change_of_key_in_an_own_table` is marked. An app's tables replay as before.

**Test.** `stop_pushes_fail_after_a_phone_rebuilds_a_table`, `loss_later_client_pushes_only_the_key_of_an_earlier_ones_update`, and "a column is dropped after a table" in `pushes.test.js`.

**What failed,** by the clients' source. A row's `tbl_name` in `sqlite_schema` doesn't take a trigger out of the open connection, which files it by its text. An update of the old key to itself could fire a trigger
on the table in a replay, but every change of key would then compile that trigger, which sets dropped columns.

**Not undone for tables with no key.** `DROP COLUMN`, an `ALTER TABLE` after their `DROP TABLE`, and quick pulls all work in 0.4.0. But there a pull applies an edit to whichever row has its rowid, in silence, which is worse.
To fail those pulls would stop ordinary edits. An index on all columns was tried for the slow pull. The file grew from 144 to 199 pages, and single runs took 4.8 s against 3.8 s in JavaScript, whose `IS` uses no index, and 2.3 s against 3.4 s in Python.
