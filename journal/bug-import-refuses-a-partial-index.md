# An import calls a file with a partial FTS4 index damaged (open)

Found by the tester of the operator's tools. Case: `stop_export_with_a_partial_fts4_index_cannot_be_imported`, which is expected
to fail.

**Cause.** SQLite's `quick_check` compares an FTS4 index with its `content` table, of which it may rightly hold only some rows.

**Tried and undone.** Passing over that verdict. The tester of that fix found that SQLite gives the same for an index that is
really damaged, which was then imported (`wrong_import_takes_a_file_with_a_damaged_fts4_index`). A refusal is the lesser harm.
