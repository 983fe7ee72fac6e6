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

## Statements of several rows

The app still aborted if an earlier row of the failing statement had begun a page. Dropping the file's triggers one by one showed that any cursor does it, even that of a `WHEN`.

**Fix.** Each look-up of such a trigger runs a second time and reads nothing, which replaces its cursor. Upserts, and changes of keys and of keyless rows, now take their notes through empty tables too.

**Cost.** A row's insert in bulk took 17 to 34 µs with a text key, in single runs on a busy machine, against 13 µs in [an earlier measurement](../push-notes.md). A table has up to two more triggers.

**Test.** `stop_app_aborts_after_its_inserts_of_several_rows_fail`. Of twelve kinds of table and failing statement, nine aborted before and none does now.

**What failed.** Renewing only the cursors of the trigger's body changed nothing. A view's cursor is not renewed, so keyless rows' rowids are now read without one.

A change of several keys in an own table still aborted, as its triggers also kept the row's other values. Those notes [now have only the key](phone-cannot-alter-its-tables.md#own-tables-with-a-key-lost-their-replaying-trigger),
and go through an empty table too. The test is `stop_app_aborts_after_its_changes_of_several_keys_fail`.

## `UPDATE OR REPLACE`

An independent tester, which was a model, found that this aborted both clients if it failed at a later row. The trigger that deletes displaced rows now works through an empty table too, in an app's tables.
That costs one more table and trigger for each that has a unique key. The test is `stop_app_aborts_after_its_update_or_replace_fails`.

An own table kept the former trigger, as the second would outlast a `DROP TABLE` and fail the client's `ALTER TABLE`. A run showed that there even a plain `UPDATE` that broke a unique key
aborted the app, after about ten failures in one transaction. The trigger wrote its probe of the policy before the update failed.

**Fix.** The probe goes through one empty table that names no other. A second trigger deletes, and runs only under `REPLACE`.

**Test.** `stop_app_aborts_after_its_updates_of_an_own_table_break_a_key`.

**Still open.** That second trigger aborts the app if an `UPDATE OR REPLACE` fails at a later row. `stop_app_aborts_after_its_update_or_replace_of_an_own_table_fails` is marked.
It is not undone, as without it one that succeeds fails every later push.
