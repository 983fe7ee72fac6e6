# One nested statement overflowed an edge's stack

**Found by** the review of 0.3.0. **Cases:** `stop_nested_sql_overflows_edge`, `stop_one_deep_read_kills_edges`.

**Cause.** SQLite limits the depth of one expression, one compound and one parse. Through `WITH` clauses, views, generated
columns and triggers those depths multiply, and nothing limits the product.

**Fix.** The patched SQLite looks at the stack that it really uses: at each allocation of a connection, and as it enters the
code generator or the virtual machine. Past the bound it is out of memory, from which it can return anywhere, and the engine
says `TOO_LARGE`. An upgrade fails and is listed. The engine allows 2 MiB, all that a thread had before, on a stack of 16 MiB.
The rest is for recursions that can't fail, such as freeing a tree. For that to hold, the tree walker now recurses on both
sides, so no tree is deeper than the stack that made it. Any other caller of SQLite gets a quarter of what its thread has left.

**Failed attempt.** At first only the code generator of expressions was checked. The tester of fixes overflowed the stack with
a chain of long `UNION ALL`s, which descends without allocating (`stop_chained_unions_overflow_edges`).

**Not tried.** A larger stack alone moves the threshold. Counting nesting in the text can't see into views and triggers.

**Cost.** A comparison for each allocation, and 14 MiB more address space for each serving thread and worker.

**Tests.** The cases, and `crates/engine/tests/engine/depth.rs`.
