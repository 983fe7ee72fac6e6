# `sqlite_sequence` lists other versions' names

- **Found by:** a tester of apps
- **Cases:** `wrong_sqlite_sequence_lists_other_versions_names`, `wrong_view_of_sqlite_sequence_lists_other_versions_names`
- **How it showed:** After a rename, every client sees the table's counter under each live version's name. Resetting it works.
- **Cause:** SQLite keeps a counter by name, so storage has one for each name (`StoredTable::counters`), and a lens doesn't filter that table.
- **Fix:** A client's statement reads a subquery in its place, as it does for `sqlite_schema`, which leaves out the names that only
  other versions have (`lens/listing.rs`). The target of a write stays the table, so a reset reaches every name.
  An app's views get the same subquery, in the lens only, so no stored text changes.
- **Second fix:** Triggers and a database's own views get it too. A table's triggers go by the newest names, through hidden copies of their views. A stored
  text still finds a name that it spells out, since one text serves every version (`triggers_and_own_views_find_each_counter_once`).
- **Third fix:** A query with both `*` and `rowid` reads a join in parentheses, which keeps its table's rowid
  (`wrong_star_and_rowid_list_other_versions_counters`). An export leaves out other versions' names and hidden ones
  (`wrong_export_has_other_versions_counters`).
- **Left as it was:** A migration sees all the names, as its replay must give the rows that it gave.
- **Test:** The case, and `old_clients::each_version_lists_just_its_own_counters`.
