# A guarded cast or division failed, or not, by how rows lay in files

Found by the tester of the lake, and the review of 0.3.0. Cases: `analysts/wrong_guarded_cast_fails_after_compaction`,
`filter-guards-a-division`, `filter-guards-a-cast-in-a-window`, `subquery-guards-a-division`.

**How it showed.** A query had rows at a snapshot, and an error there after compaction. Others always failed on rows
that their `FILTER` or `WHERE` dropped.

**Cause.** DataFusion skips the right side of `AND` and `OR` by the batch, and computes an aggregate's arguments before
its `FILTER`.

**Fix.** After the optimizer, each chain with a part that can fail becomes a `CASE`, which goes by the row: first the
parts that can't fail, then the others in order. An argument that can fail is put under its `FILTER`
(`repeatable/conditions.rs`).

**Data.** Nothing stored was wrong.

**Cost.** Such conditions copy the rows that they go on with. One that stands for a value is computed twice.

**Tests.** The cases, and `what_can_fail_is_computed_only_for_the_rows_that_reach_it`.
