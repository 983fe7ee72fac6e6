# An import called a file with a partial FTS4 index damaged

- **Found by:** the tester of the operator's tools
- **Cases:** `stop_export_with_a_partial_fts4_index_cannot_be_imported`
- **Cause:** SQLite's `quick_check` compares an FTS4 index with its `content` table, of which it may rightly hold only some rows.
- **Tried and undone:** Passing over that verdict. The tester of that fix found that SQLite gives the same for an index that is
  really damaged, which was then imported (`wrong_import_takes_a_file_with_a_damaged_fts4_index`).
- **Fix:** An index with that verdict is judged by itself, as a home [examines](old-releases-upgrades-and-indexes.md) one: each of its
  trees must be read to its end, and it must hold as many words as its sizes add up to. One with a `languageid` near 2³¹ can't be read
  in that way, and is still refused.
- **Data that it reached:** None.
- **Cost:** One more reading of such an index.
- **Test:** Those cases, and `wrong_import_takes_a_partial_fts4_index_that_is_damaged`.
