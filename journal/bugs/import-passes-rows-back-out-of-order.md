# An import leaves a moved table with NULLs, or with a wrong search index

- **Found by:** a tester of the fixes for 0.5.0, which was a model
- **How it showed:** A table had been split in two, and the file had the second part first. Older clients read NULL in its columns, and their next save wiped the values.
  If a moved table had no `INTEGER PRIMARY KEY`, their searches found other rows.
- **Cause:** An import only put off tables whose triggers look into the newest version's tables, in no order. And it took a search index from the file, though the rows that it passed back got new rowids.
- **Fix:** `lens/former_triggers/imports.rs` sorts the tables: parents before children, then those that make an original's rows before those that fill them in, then lookups. An index that goes by rowids
  which the copy lacks is left out of the file, and the old table's own triggers fill it.
- **Considered and dropped:** A `'rebuild'` at the end serves only an index with a `content` table, and ignores the triggers' conditions. Filling every such index again would lose entries that clients wrote themselves.
- **Cost:** Such an import indexes its rows, and doesn't copy the index. An index that the newest version's triggers write too still comes from the file.
- **Tests:** `versions/contractions.rs`, and the cases `loss_import_fills_a_split_tables_parts_*` and `wrong_import_leaves_a_moved_tables_search_index_*`.
