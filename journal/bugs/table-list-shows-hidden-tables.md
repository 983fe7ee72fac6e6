# `pragma_table_list` showed other versions' tables

**Found by** an independent tester, a model, as a lead. **Test:** `statements/wrong_table_list_shows_other_versions_tables`.

**Cause.** A table that a version lacks stays in the loaded schema as `__hidden__tN`, and this pragma lists all of that.

**Still open.** A fix had the pragma leave them out, and was undone. Restores find a file's tables by the same pragma, and failed beside
any table that a release had dropped. It must leave them out only for a client's own statement.

**Other leads of that tester.**

- An older client's `total_changes()` counts the rows that a newer version's trigger writes. The trigger does run, and SQLite counts
  a trigger's rows, so this was left.
- "SQLite changed the schema unasked", after three failed `CREATE`s, was not reproduced. 220 such triples were tried before an FTS5
  insert, in and out of a transaction, with no app, and as an older and a newer client.
- The generated histories that differed, `UNION ALL` over retyped columns, and hidden names in an export's `sqlite_sequence` were not examined.
