# A time lost its offset in a subquery, and gained one from JDBC

- **Found by:** testers of 0.5.0, which were models.
- **How it showed:** `'…15:00+01:00'` meant 14:00 in a `WHERE`, and 15:00 inside `EXISTS`. A time that JDBC had just read didn't find its own row, unless Java ran in UTC.
- **Cause:** The offset counted only in a comparison with one of the query's own columns. JDBC adds its machine's zone to every time, and reads a `timestamp` by the local clock.
- **Fix:** `dialect/offsets.rs` heeds it beside any timestamp that comes from rows, also in `coalesce`, `greatest`, `CASE`, `UNION` and functions. JDBC's zone is dropped beside a `timestamp`.
- **Wrong guess:** The first fix also took the result of `AT TIME ZONE` for UTC, as a tester showed (`wrong_quoted_time_with_an_offset_is_shifted_beside_a_local_time`). One that comes
  out of a subquery still is, since the binder can't tell it from a table's column.
- **Cost:** A snapshot from before the update refuses such a time, and names the cast.
- **Tests:** `wrong_time_with_an_offset_loses_it_in_a_subquery`, `wrong_jdbc_shifts_a_local_time_by_its_machines_zone`, `crates/analytics/tests/sql/declared.rs`.
