# Iceberg files lack columns (open)

Found by the testers and the review of 0.3.0. Cases: `wrong_iceberg_table_lacks_a_column_that_its_snapshot_has`,
`wrong_pyiceberg_filter_passes_nulls_of_a_sparse_column`.

**Cause.** A new column's default is in no file until compaction writes it. PyIceberg ignores counts of NULLs for `!=`,
so every file needs every column.

**State.** No fix was built. An earlier snapshot would split joins, and refusing the load would stop readers for minutes
at each such release. A load could ask compaction to write the column, and wait.
