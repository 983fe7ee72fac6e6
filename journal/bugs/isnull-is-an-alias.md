# ISNULL was read as an alias

Found by the tester of clients. Case: `wrong_isnull_is_taken_for_an_alias`.

**How it showed.** Across databases, `SELECT hours ISNULL` gave the hours.

**Cause.** The parser lacks that operator, and an alias needs no `AS`.

**Fix.** Our grammar reads it as `IS NULL`, and it counts towards the limit on operators.

**Data and cost.** Nothing stored was wrong. An alias of that name needs `AS`, as in PostgreSQL.

**Tests.** The case, and `an_inner_sort_reads_a_column_before_an_alias`.
