# Four listed forms are refused, and a table named `pg_class` stops DuckDB

Open. The tester of clients suspected these, and each was reproduced. All are refusals, and no fix was tried. The causes are read from the errors.

| Form | Cause |
| --- | --- |
| `DISTINCT ON (n) … ORDER BY n` of a selected subquery | DataFusion doesn't take the two keys for the same |
| `ROWS $1 PRECEDING` | DataFusion reads a frame as it is written, before parameters are bound |
| `= ANY((SELECT …) UNION (SELECT …))` | The parser ends the operand at its first bracket |
| `HAVING` with no aggregate or `GROUP BY` | DataFusion makes no single group for it |
| DuckDB's query of the catalogs, if the app has a table `pg_class` | The bare name is taken for the app's table, and a query can't read both |

The tests, which are expected to fail, are `stop_four_listed_forms_are_refused` and `stop_duckdb_reads_no_table_beside_one_named_pg_class`.
