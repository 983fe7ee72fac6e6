# A NOT IN inside an IN failed with "No field named mark"

Found by the tester of the analysts' fixes. Cases: `stop_nested_not_in_loses_its_mark`.

**Cause.** DataFusion names a join's mark after the table of the subquery's columns. Its optimizer referred to the mark by
that name, and then dropped those columns, as the condition could never hold.

**Fix.** The subquery's columns get names of no table, so the mark's never changes. Beside a column that is itself called
`mark`, they keep their table.

**Test.** The case.
