# An older client's rename failed with an error about a view that it doesn't have

**Found by** an independent tester, a model. **Case:**
`statements/stop_older_client_cannot_rename_an_own_table_beside_a_newer_view`, which is also the test.

**Cause.** SQLite checks every stored view and trigger against the tables of the client's version.

**Fix.** The rename is still refused, with nothing changed, but is told the cause and to use the newest version, as that of a
column is. `legacy_alter_table` would skip some checks, but also leave references to the old name, so it was not used.
