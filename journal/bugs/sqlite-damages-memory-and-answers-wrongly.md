# SQL read freed memory, crashed, damaged indexes or got wrong answers, by SQLite's own faults

Found by a model that went through [SQLite's fixes since 3.55.0](../sqlite-fixes.md). That page has each fault, and those still open.

**How it showed.** On the amalgamation with our options, five scripts crashed or tripped the address sanitizer, four left an index damaged,
and seventeen stored or answered something wrong, or failed. They were not sent to an edge.

**Cause.** Twenty-six faults of SQLite 3.55.0. The head of each patch in `crates/sqlite/c/faults` gives one.

**Fix.** Those patches, which were written after reading SQLite's changes. Where a fix is one condition, ours comes to the same.

**Data.** An index that is already damaged stays so until it is rebuilt. `PRAGMA integrity_check` finds it.

**Cost.** Not measured. JSON text that an edit made is parsed again by the next function. An aggregate computes an indexed expression
that has an affinity or a collation. A CTE that is used twice keeps its `ORDER BY`. A condition stays outside a compound whose arms differ
in affinity. Preparing walks a subquery in `FROM` once for each that encloses it.

**Tests.** `crates/sqlite/tests/sqlite_faults`. The SQL of each failed without the patches. That for `fts5-vocab-pending` and
`aggregate-terms` failed only under the sanitizer, so `scripts/test-sanitized` runs the suite too.

**What failed.** A wide `ORDER BY` doesn't reach the sorter's fault, which takes a `GROUP BY` that gains columns from an index. A patch for
`DISTINCT` with `FILTER` was dropped, as no query failed without it.
