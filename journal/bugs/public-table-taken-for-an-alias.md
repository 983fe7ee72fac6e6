# `public.jobs.id` meant an inner alias or WITH query

- **Found by:** a tester of the fixes.
- **How it showed:** In a subquery that had a `WITH` query or an alias named `jobs`, `public.jobs.id` gave its column, and not the outer table's.
- **Cause:** [An earlier fix](table-taken-for-its-history.md) let `public.` mean anything that was written with no schema. DataFusion does the same.
- **Fix:** If a statement has such a name, each real table of that name first gets its schema. The name then means only a table with that schema
  (`dialect/syntax/namesakes.rs`). A scan of `public.jobs` inside a recursive query named `jobs` also keeps its own collations.
- **Data that it reached:** None is stored. Ask again.
- **Test:** `wrong_public_table_is_taken_for_an_inner_with_query_or_alias`.
