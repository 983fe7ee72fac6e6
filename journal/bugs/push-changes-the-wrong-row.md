# A push changed the wrong row, or none

**Found by** independent testers of 0.4.0, which were models.

**How it showed.** Changes to keyless tables, changed text keys, keys with a NULL and `INTEGER PRIMARY KEY DESC` went astray.
`REPLACE` and replayed upserts reset later columns and deleted children. Tables without rowids took no writes, and read NULLs
through an index.

**Cause.** The clients word each change without the row's old key, or by a rowid that is their own.

**Fix.** [Notes](../push-notes.md) supply what is missing. Where a table has no triggers yet, `hazards.rs` refuses a change
by rowid, and a change of key that finds no row. In the file, every table has rowids, and a key that isn't the rowid is an
`INT`.

**Cost.** See the notes' entry. After a phone drops a table whose key isn't the rowid, the trigger on its notes is left
dangling, and the client refuses to rename or drop anything with `ALTER TABLE` until it has synced.

**Test.** The `loss_push_` cases on keys, `loss_pushed_replace_of_an_older_version_resets_later_columns`,
`loss_pushed_upsert_deletes_the_rows_children`, `wrong_phone_reads_nulls_through_an_index_of_a_table_without_rowid` and
`pushes.test.js`.

**What was rejected.** Refusing alone would not do. After `UPDATE t SET id = 'z'` and a pull, the JavaScript client pushed
nothing at all.
