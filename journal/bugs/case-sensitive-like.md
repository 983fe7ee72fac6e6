# Rows written under `case_sensitive_like` changed or vanished in copies

**Found by:** the review of 0.3.0.

**How it showed:** A stored generated column had another value in the past, and a row under a partial unique index was
missing from the past and from a recovered database.

**Cause:** The loader computed `LIKE` by its own setting, and wrote with `REPLACE`, which removed the row that then
clashed.

**Fix:** Under the pragma, a write to a table whose stored columns or indexes use `LIKE` is refused. A whole load
never replaces a row.

**Data that it has reached:** Where a stored column depends on `LIKE`, the lake's value wins, as only the writer knew
its setting. Every other stored column is computed again, since earlier releases left some stale in the lake. Rows
that clash in a `CREATE UNIQUE INDEX` are all kept: the copy's index is not unique, and a comment in its definition
says so. A `UNIQUE` constraint on a virtual column that uses `LIKE` becomes such an index. A fork is refused if the
index or constraint is its app's, since a new database of that app must have it.

**Cost:** A table with a unique index that uses `LIKE` is loaded whole for each moment.

**Test:** `wrong_past_recomputes_rows_of_case_sensitive_session`, `loss_recovery_drops_row_under_like_index`,
`a_copy_keeps_what_like_gave_and_computes_other_stored_values_again`, and the tests in
`history/src/clashes.rs`.

The first fix missed `CREATE INDEX`, which fills an index before its table lists it. The tester of fixes found that
(`wrong_index_made_under_case_sensitive_like_misses_rows`). A home checks an index with `LIKE` once, and builds it again if it was made so. If that
would break a unique one, the home logs an error and leaves it.
