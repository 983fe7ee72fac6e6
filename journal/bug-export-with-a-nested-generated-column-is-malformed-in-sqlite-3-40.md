# Export with a nested generated column is malformed in sqlite 3.40 (open)

Found by the tester of the fixes of clients and SQL. Case:
`stop_export_with_a_nested_generated_column_is_malformed_in_sqlite_3_40`, which CI does not run yet.

**How it shows.** SQLite before 3.46 can't open an export with a generated column, check or index that is 16 calls deep over a
retyped column.

**Cause.** Only views and triggers have their depth checked after they are rewritten.

**Tried.** Nothing yet.
