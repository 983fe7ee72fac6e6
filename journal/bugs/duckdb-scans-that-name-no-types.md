# DuckDB misread or was refused scans that name no pages

- **Found by:** an independent tester, which was a model.
- **How it showed:** After a change of type, `LIMIT 10` failed for good, the text protocol read 1.5 as 2, and a prepared `postgres_query` read 10 as a huge integer.
- **Cause:** None of these says which types it expects. The first was always refused, the second never checked, and the third went by the newest description.
- **Fix:** Generations are given out in order, and a connection remembers the latest that it has met. Text scans are checked as binary ones are.
  A `postgres_query` with no description of its own is refused if its connection's descriptions have differed.
- **Cost:** Such a query can't be prepared again on that connection. A connection that has not read the catalogs may be refused a text scan.
- **Open:** A query that was prepared on one connection, and has run unprepared on another, can still be misread on that other one. After 32
  generations, earlier ones are used again, and a `LIMIT` is refused as before.
- **Tests:** `stop_duckdb_cannot_limit_a_table_once_a_type_has_changed`, `wrong_duckdbs_text_protocol_rounds_a_new_fraction` and
  `wrong_duckdbs_prepared_query_reads_ten_as_a_huge_integer`.
