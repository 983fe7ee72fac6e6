# SQLite changed or reloaded the schema, and the engine didn't notice

**Found by** the review of 0.3.0.

**How it showed.**

- FTS3's `merge=` made a table from within an `INSERT`. The database kept its fingerprint, so a neighbour's `DROP TABLE`
  destroyed an unrelated table: `loss_fts3_merge_destroys_other_tenants_table`, `wrong_fts3_merge_spreads_to_other_tenants`,
  `promise_fts3_automerge_is_unavailable_for_ever`.
- A transaction that began in the request that committed DDL found a new cookie in its next request. SQLite loaded the stored
  schema in place of the client's version: `loss_begin_after_ddl_forgets_schema_version`.
- Fitting a version's schema made SQLite forget that the transaction had run DDL, so `ROLLBACK TO` didn't reload it:
  `promise_old_client_cannot_roll_back_to_savepoint`.

**Cause.** The engine predicted what a statement would do to the schema, and never looked afterwards.

**Fix.** After each statement it compares the cookie and the generation of SQLite's loaded schema with those that it left. Any
change that is not due fails the whole request, and the connection is closed. The guard refuses the FTS3 commands first, with
a final error. To allow them, a table would have to appear in an app's virtual table with no version to hold it. A new cookie
is put in the pages before a transaction begins, and the note that a rollback must reload is put back after fitting. Fitting
also sets aside `query_only` and `reverse_unordered_selects`, under which it failed.

**Stored data.** A database's first page now has format 2, with the same fields. Format 1 means that the fingerprint may be
stale. Each request to such a database hashes its real schema first, and shares no connection if the two differ. Its first
write catches up: missed tables and their rows go to the lake, the fingerprint is made again, and the page becomes format 2.
Values in a column that history missed get there as their rows are written, as by `UPDATE t SET c = c`. A table that was
destroyed can be restored from history.

**Cost.** That hash for each request, and no shortcut for its upgrades, until a database of an earlier release is first
written. 0.3.0 can't open a database that this release has written.

**Tests.** The cases, and in the engine's suite
`sharing::a_schema_that_an_earlier_tidewater_changed_unnoticed_is_not_shared_and_reaches_history` and
`apps::an_old_client_keeps_its_version_whatever_makes_sqlite_load_the_schema_again`.

Live rows that this left different in the lake are now [found and mended](../verifying-the-lake.md).
