# `sqlite_sequence` lists other versions' names (open)

- **Found by:** a tester of apps
- **Cases:** `wrong_sqlite_sequence_lists_other_versions_names`, which is expected to fail
- **How it showed:** After a rename, every client sees the table's counter under each live version's name. Resetting it works.
- **Cause:** SQLite keeps a counter by name, so storage has one for each name (`StoredTable::counters`), and a lens doesn't filter that table.
- **Tried:** Nothing. It was found too late to change what clients read and write there.
