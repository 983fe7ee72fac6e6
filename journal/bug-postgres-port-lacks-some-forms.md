# The Postgres port lacks some forms (open)

Found by the tester of clients. Both cases are expected to fail, and no fix has been tried.

| Case | Cause |
| --- | --- |
| `stop_ordinary_calls_of_listed_drivers_are_refused` | The dialect lacks types that are written as `"pg_catalog"."int8"`, and cursors lack `MOVE`. In a query of the catalogs, `string_agg` has the Arrow type that the dialect uses for JSON |
| `wrong_catalog_query_of_arrays_differs_from_postgres` | A query of the catalogs runs on DataFusion's own `ANY` and subscripts |

That tester also saw, with no case, refusals of a deferrable transaction, of JDBC's `setTime` beside a time, of binary UUIDs and arrays of dates, and of
`trim(both from s)`, and `concat(true)` giving `true` in a query of the catalogs.
