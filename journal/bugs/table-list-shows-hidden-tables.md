# `pragma_table_list` showed other versions' tables

**Found by** an independent tester, a model, as a lead. **Test:** `statements/wrong_table_list_shows_other_versions_tables`.

**Cause.** A table that a version lacks stays in the loaded schema as `__hidden__tN`, and this pragma lists all of that.

**Fix.** In a client's own statement, the pragma leaves out those tables and a newer version's virtual tables, and `ncol` counts no hidden column.

**What failed.** A first fix left them out for all, and was undone. Restores find a file's tables by the same pragma.

That tester's other leads are [here](generated-histories-differ-from-sqlite.md).
