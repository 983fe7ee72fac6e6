# An empty database's export, and a dump with bare counters, could not be imported

Found by the tester of the operator's tools. Cases: `stop_export_of_an_empty_database_cannot_be_imported` and
`stop_dump_with_counters_of_a_dropped_table_cannot_be_imported`.

**How it showed.** The import refused both, before anything had changed.

**Causes.** SQLite writes no header until something is written, so the export had 0 bytes, which an import takes for a failed copy. And sqlite3
3.40 dumps `DELETE FROM sqlite_sequence` for a file whose last `AUTOINCREMENT` table is gone, though nothing in the dump makes that table.

**Fix.** An export always has its header. A dump gets the table when it first empties it. Making it beforehand would fail dumps that create it themselves.

The tester of fixes found that Python's dump quotes that name, which is now read too (`stop_python_dump_with_bare_counters_cannot_be_imported`).
