# A content table that is named after its index (partly open)

Found by the tester of the operator's tools. Cases: `stop_import_fails_if_a_content_table_is_named_after_its_index`, which is expected to fail, and
`stop_fork_fails_if_a_table_is_named_as_part_of_an_index`.

**How it showed.** With `notes` an FTS5 table over `content='notes_content'`, an import or a fork failed with "no such table" if that table had an index or a trigger.
Without one, the import succeeded and nobody could write to the table.

**Cause.** SQLite takes a table for a shadow table by its name alone, and a home runs in defensive mode, which protects those. A copy makes them last,
but made their indexes and triggers first.

**Fix.** Those come last too, so a fork is whole. An import is refused and says what to rename, as publishing does.

**Still open.** The file is sound, and should work. SQLite could be patched to look at the `content` option. That was not tried, as stored histories and the upgrade
plans of earlier releases record such tables as shadows, and would then disagree with the connection.
