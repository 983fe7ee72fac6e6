# `sqlite_sequence` lists other versions' names

- **Found by:** a tester of apps
- **Cases:** `wrong_sqlite_sequence_lists_other_versions_names`, `wrong_view_of_sqlite_sequence_lists_other_versions_names`
- **How it showed:** After a rename, every client sees the table's counter under each live version's name. Resetting it works.
- **Cause:** SQLite keeps a counter by name, so storage has one for each name (`StoredTable::counters`), and a lens doesn't filter that table.
- **Fix:** A client's statement reads a subquery in its place, as it does for `sqlite_schema`, which leaves out the names that only
  other versions have (`lens/listing.rs`). The target of a write stays the table, so a reset reaches every name.
  An app's views get the same subquery, in the lens only, so no stored text changes.
- **Left as it was:** A migration, a trigger, a view that a table's trigger reads, a database's own view, and a query with both `*` and `rowid` see all the names.
- **Test:** The case, and `old_clients::each_version_lists_just_its_own_counters`.
