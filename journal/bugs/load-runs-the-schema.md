# A load ran the schema, and failed where the home had not

**Found by:** the review of 0.3.0.

**How it showed:** A virtual column that fails on one old row, or an FTS4 table over a view or a dropped table, had
every past moment, export, fork and recovery of the database refused.

**Cause:** Rows were loaded by plain `INSERT`, which computes every generated column, and `CREATE VIRTUAL TABLE` ran a
constructor that looks up other tables.

**Fix:** SQLite has a loading mode (`sqlite/src/loading.rs`), which the past, exports, forks, imports, restores and
recoveries all use. It computes only the virtual columns that an index or a stored column needs. It enters a virtual
table without its constructor, and the loader makes the shadow tables.

**Tried and dropped:** Loading under an edited `sqlite_schema` would do for a private copy, but a home captures
columns by their place.

**Data that it has reached:** Nothing was lost, and those moments can be read again.

**Cost:** One more patch to SQLite.

**Test:** `promise_past_refused_for_virtual_column` and `promise_past_refused_for_fts4_over_view`.

The tester of the core found one more: an added default took a row past the limit on its size
(`stop_added_default_makes_a_full_row_break_the_past`). A private copy has no such limit now.
