# `db reindex` made private rows searchable

- **Found by:** the tester of operations
- **Cases:** `leak_reindex_indexes_rows_kept_out_of_search`
- **How it showed:** An index that held only some rows of its content table was rebuilt from all.
- **Cause:** SQLite's check can't tell that from damage.
- **Fix:** Such an index is reported as `differs`, and rebuilt only with `--from-content`.
- **Data that it reached:** An index that was rebuilt must be filled again by the app.
- **Cost:** A damaged index with a content table needs the option.
- **Test:** The case, and `reindex_rebuilds_only_the_full_text_indexes_that_are_damaged`.
