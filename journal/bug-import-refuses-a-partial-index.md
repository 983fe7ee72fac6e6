# An import called a file with a partial FTS4 index damaged

**Found by:** the tester of the operator's tools.

**Cause:** SQLite's `quick_check` compares an FTS4 index with its `content` table, of which it may rightly hold only some rows.

**Fix:** That one verdict is passed over for such an index. Its tables are still checked, and copied as they are.

**Data that it has reached:** None. **Cost:** The import no longer notices if such an index has wrong words.

**Test:** `stop_export_with_a_partial_fts4_index_cannot_be_imported`.
