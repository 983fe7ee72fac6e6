# The Postgres port lacked some forms

Found by the tester of clients. Nothing is stored.

| Case | Cause | Fix |
| --- | --- | --- |
| `wrong_catalog_query_of_arrays_differs_from_postgres` | A query of the catalogs ran on DataFusion's own `ANY`, subscripts and `concat`. The library also split `'{"a,b",NULL}'` at each comma, into text | `postgres/arrays.rs`, and a `concat` in `postgres/functions.rs` |
| `stop_catalog_query_cannot_sort_by_string_agg` | Its result had the Arrow type that the dialect uses for JSON | It is cast to text |
| `stop_catalog_query_with_any_of_a_subquery_is_refused` | The library took the rows of `= ANY (SELECT …)` for an array | It is written as `IN` |

**Still open:** `stop_ordinary_calls_of_listed_drivers_are_refused`, which is expected to fail. asyncpg's `copy_from_query` with arguments needs `quote_literal` and types
that are written as `"pg_catalog"."int8"`, and `Cursor.forward` needs `MOVE`. The manual lists none of them, so to add them would be a feature.

That tester also saw, with no case, refusals of a deferrable transaction, of JDBC's `setTime` beside a time, and of binary UUIDs and arrays of dates. The manual promises none of those.
