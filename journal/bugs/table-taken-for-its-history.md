# A table was taken for its history

Found by the author of [the fix of `USING`](star-with-using.md), and by the tester of clients
(`wrong_live_table_is_taken_for_its_history`). 0.3.0 has it too, with `ON`.

**How it showed.** `jobs JOIN history.jobs ON jobs.id = history.jobs.id` gave every pair of rows. In a subquery of `jobs`, the outer
`history.jobs.id` meant the inner table's column. Once `USING` was planned as `ON`, it did the same.

**Cause.** To DataFusion, a table that was written without a schema is in every schema.

**Fix.** In a statement that has both, the table with a schema gets an alias, and so does each name that means it
(`dialect/syntax/namesakes.rs`).

**Data and cost.** Nothing stored was wrong, and it costs nothing.

**Tests.** The case, and `a_table_is_told_from_its_history`.

**Mended since.** The tester of the fix found that `public.jobs.c` passed over a nearer plain `jobs`
(`wrong_public_table_in_a_subquery_is_taken_for_the_outer_one`). It no longer does.
