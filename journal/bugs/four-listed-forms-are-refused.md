# Four listed forms were refused, and a table named `pg_class` stopped DuckDB

The tester of clients suspected these, and each was reproduced. All were refusals, and nothing is stored.

| Form | Cause | Fix |
| --- | --- | --- |
| `DISTINCT ON` a subquery | Each use of the subquery became a join of its own, so the key differed from its sort key. The first guess, that DataFusion compared them wrongly, was wrong | A node's equal expressions share one join |
| `ROWS $1 PRECEDING` | DataFusion reads a frame as it is written, before parameters are bound | The value is written in first (`sql/frames.rs`). It must be a whole number |
| `= ANY((SELECT …) UNION (SELECT …))` | The parser ends the operand at its first bracket | Our grammar reads that operand as a query |
| `HAVING` with no aggregate or `GROUP BY` | DataFusion makes no single group for it | The condition gets a count that changes nothing |
| DuckDB's query of the catalogs, if the app has a table `pg_class` | The bare name was taken for the app's table, and a query can't read both | Beside another of the catalogs' tables, it is theirs |

The tests are `stop_four_listed_forms_are_refused` and `stop_duckdb_reads_no_table_beside_one_named_pg_class`.
