# `grouping()` with a window failed beside a subquery

- **Found by:** the tester of clients.
- **How it showed:** "No field named __grouping_id", also if the query was a `WITH` query that was read twice.
- **Cause:** Our steps list all of a plan's columns, that hidden one too. DataFusion's rule for `grouping()` ran later, and dropped it.
- **Fix:** `optimizer/grouping.rs` runs the rule first, and keeps the column.
- **Data that it reached:** None is stored.
- **Test:** `stop_rollup_with_a_window_fails_beside_a_subquery`.
