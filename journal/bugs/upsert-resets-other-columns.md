# An upsert reset other columns, and a replayed change of key lost them

**Found by** independent testers, which were models.

| How it showed | Cause | Fix |
| --- | --- | --- |
| A phone's upsert of one column undid another writer's change to a second | The client sends the whole row | A trigger for each column notes that it was set, as [the reader](../beyond-any-server.md) proposed. The gateway sets only those |
| In an own table, a pull kept a later row's new key and dropped its other new values | Notes left those columns out, so that the phone could drop them | Triggers read them within a table that has their names too, so a dropped one still has a meaning |

**Cost.** A trigger for each column of a keyed table, which each pull parses, and a note of the columns that an upsert sets. An own table with a text key has two more tables.
An empty file of 120 tables with ten columns grew from 2.8 to 3.7 MB. Six pulls of it on a busy machine took 0.5 to 0.8 s, against 0.4 to 0.7 s.

**Test.** "upserts set only their own columns" in `pushes.test.js`, `loss_pushed_upsert_of_one_column_resets_the_others` and
`loss_pull_drops_the_other_columns_of_a_change_of_several_keys`.

Random statements, compared with SQLite, then showed that a replayed note's own update was pushed with every column. It now sets only those that changed.

**What failed.** An insert of a note compiles the trigger that replays it, which names a dropped column. So the note is written elsewhere, and its record is copied under the right name. Both clients abort at an `UPDATE` of their table of changes.
A pull that must replay both a `DROP COLUMN` and a later change of key in that table should still fail, aloud.
