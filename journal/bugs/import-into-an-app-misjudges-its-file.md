# An import into an app took files that don't fit it

Found by the tester of the operator's tools. Each case is its fix's test.

| Case | Cause | Fix |
| --- | --- | --- |
| `stop_import_with_a_table_of_an_older_version_shuts_its_clients_out` | A table that only an older live version has became the database's own, and that version's clients then got "malformed database schema" | The import learns the names of all live versions, and refuses a file whose own objects have one |
| `promise_import_into_app_takes_orphans_if_the_files_key_differs` | A broken key was excused if the file had a sound one from the same columns | Only if a table is retyped or the parent is the file's own, and the key has the same columns and collations |
| `wrong_import_into_app_wipes_the_counter_of_its_table` | The file's counters replaced the one that the app's table had got from its rows | A table that has no counter in the file starts from its highest id |
| `wrong_import_into_app_changes_rowids_under_a_search_index` | The app's `INTEGER PRIMARY KEY` took the place of the rowid, and the index was copied with the old ones | That is refused if a virtual table may go by those rowids |

**Data that they reached:** It stays. `PRAGMA foreign_key_check` lists such orphans, and `db reindex --from-content` mends such an index. A
database with such a table must be imported again.

**Cost:** The reply that begins an import has two more lists, `reserved` and `retyped`. A file with a virtual table has its app's tables
read once more.

**What the tester of fixes found:** The test of rowids overlooked an index whose content is a view that selects them
(`wrong_import_into_app_changes_rowids_under_an_index_on_a_view`). It now follows views, and refuses the file if one names both the table and a rowid.
Asking SQLite's authorizer would be exact, but needs the connection for itself. The test is wider than it need be: any virtual table with no
content table can get such a file refused.

That also refused a view that reads another table's rowid (`stop_import_is_refused_for_a_view_that_reads_another_tables_rowid`). A rowid that follows
another table's name no longer counts.

A column that is only called `oid` or `rowid` counted as a rowid too (`stop_import_is_refused_for_a_view_with_a_column_called_oid`). In a view with one `FROM`,
a bare name no longer counts if a joined table has such a column.
