# Iceberg files lacked columns

- **Found by:** the testers, and the review of 0.3.0.
- **How it showed:** For up to four minutes after a release, a table lacked a column with a default that its snapshot had.
  PyIceberg's `!=` passed the NULLs of a file that had no value in the column.
- **Cases:** `wrong_iceberg_table_lacks_a_column_that_its_snapshot_has`,
  `wrong_pyiceberg_filter_passes_nulls_of_a_sparse_column`.
- **Cause:** A new default is in no file until compaction writes it, and a file has no column for what none of its rows holds.
  PyIceberg evaluates a condition on a missing column as if NULL were a value.
- **Fix:** Files already pass through a lake node. One that lacks a column or a default is now served with an appendix: those
  columns, and a footer that lists them with its own. Each node makes the same appendix, so none is stored.
- **Tried:** On paper, an earlier snapshot, which would split joins. Refusing the load, which would stop readers for minutes.
  Having compaction write every column, which would rewrite each table at each `ADD COLUMN`.
- **Data that it reached:** None is stored, and old files need no rewrite. Ask again.
- **Cost:** A first load encodes the missing columns, and while a default is unwritten it reads each row's version. A node keeps
  up to 64 MiB of appendices. A publication's index is in format 2.
- **Tests:** The second case, and `wrong_iceberg_files_lack_columns` in place of the first, which takes minutes.
