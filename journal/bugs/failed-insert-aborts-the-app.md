# An insert that failed in a transaction aborted the app

**Found by** an independent tester, which was a model. [The notes](../push-notes.md) made it.

**How it showed.** A JavaScript app that caught `UNIQUE` errors within a transaction, and went on, got `SIGABRT` after about a hundred.

**Cause.** Turso 0.7 keeps a finished trigger's cursors open until its statement ends. The notes of a clash are written before the insert fails. If they began a page,
it stays in the cache when the statement is undone, and the client panics as it allocates that page again.

**Fix.** The client drops a trigger that ends with `RAISE(IGNORE)`. So one such trigger, on an empty table, now takes all notes of clashes.
Outside a transaction the insert that fires it records a commit, which a second trigger removes.

**Cost.** One more trigger for each table with a unique key, and one more look-up of each key at each insert.

**Test.** `stop_app_aborts_after_it_catches_a_constraint_error_in_a_transaction`.

**What failed.** A last write to an old page doesn't move the earlier cursors.

**Still open.** The table's own trigger still reads the clashing row. If an insert of several rows has itself begun a page that this reads, and then fails, the app aborts as before.
That too worked in 0.4.0, and `stop_app_aborts_after_its_inserts_of_several_rows_fail` is marked. Without the notes, a replayed upsert deletes its row's children, which is worse.
