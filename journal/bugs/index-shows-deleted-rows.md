# A full-text index showed the words of deleted rows

**Found by** the review of 0.3.0. **Case:** `leak_full_text_index_shows_deleted_rows`.

**Cause.** An index keeps a deleted row's words in its own tables until it next merges them, and an R*Tree keeps the bytes of
a deleted cell. Any token could select from those tables, also one that may not read the past from before it was made.

**Fix.** Such a token gets `FORBIDDEN` for the columns that hold those pieces (`engine/src/remnants.rs`), whether it names them,
reads them through a view or a trigger, or makes them another index's content. Nor can it create any of those, for a stronger
token to set off. Statements are shared between tokens, so each remembers whether it may read them.

**Failed attempt.** Going by SQLite's authorizer alone. It never reports the columns of a `NATURAL` or `USING` join.

**Not chosen.** FTS5's `secure-delete` changes the index's format, and FTS3, FTS4 and R*Tree have nothing like it.

**Cost.** A tool that dumps every table needs a token with `--history`.

**Tests.** The case, and `guard::what_indexes_keep_of_deleted_rows_needs_a_token_for_all_history` in the engine's suite.

**What the fix broke.** A tester found that any word spelled like such a table counted as a read of it, so a trigger on a column
`search_data`, beside an index `search`, forbade every write. A word now counts only where a table can stand. Tests:
`stop_column_named_like_an_index_table_forbids_every_write`, and the one in `remnants.rs`.

A second tester found that this still counted `IS DISTINCT FROM x` and `IN (x)`, and that FTS4's `content= x` keeps its space,
which the guard had dropped. Tests: `stop_column_after_distinct_from_forbids_every_write` and
`leak_fts4_content_with_a_space_shows_deleted_rows`.
