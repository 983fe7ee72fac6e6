# DuckDB misread or was refused scans that name no pages

- **Found by:** an independent tester, which was a model.
- **How it showed:** After a change of type, `LIMIT 10` failed for good, the text protocol read 1.5 as 2, and a prepared `postgres_query` read 10 as a huge integer.
- **Cause:** None of these says which types it expects. The first was always refused, the second never checked, and the third went by the newest description.
- **Fix:** Generations are given out in order, and a connection remembers the latest that it has met. Text scans are checked on a connection that has listed all tables.
  A `postgres_query` with no description in its transaction is refused if its connection's descriptions have differed.
- **Cost:** Such a query can't be prepared again on that connection. A connection that listed the tables only before a change may be refused a text scan.
- **Later:** A query that was prepared on one connection, and had run unprepared on another, was still misread there. It is now refused if any open connection
  of its token to that node has described it otherwise (`wrong_duckdbs_prepared_query_is_misread`). To go by all that the token has ever seen would refuse
  every prepared query of that column for good.
- **A bug that this made:** Another tester found a newly attached DuckDB refused for as long as an older one of its token stayed open. A connection that has sent the query of
  an `ATTACH` is its DuckDB's first, so older connections no longer count for it (`stop_new_duckdbs_prepared_query_is_refused_beside_an_older_duckdb`).
  A later connection doesn't say whose it is, and is still refused, since a misread value is silent (`stop_new_duckdbs_second_connection_is_refused_a_prepared_query`, marked to fail).
- **Why that refusal stays:** Say that one DuckDB prepared the query before the change, and another attaches after it. A third connection then describes the query and copies it
  in later transactions. If it is the new DuckDB's, the answer is right. If it is the old one's, which has prepared the same text under a second name, running the first name reads 1.5
  as a huge integer. The requests are the same, so passing one passes both. The old bug gave that wrong value in silence. The refusal changes nothing, ends when the older DuckDB closes,
  and spares an unprepared query or a token of its own.
- **Open:** The check misses a connection that has closed or reached another node, and a query that runs both ways in one transaction, which sends what a recursion does
  (`wrong_duckdbs_prepared_query_is_misread_in_one_transaction`). A text scan on a connection
  that has not listed the tables still rounds (`wrong_duckdbs_text_scan_on_a_second_connection_rounds`). Such a connection sends the same whether its DuckDB attached
  before the change or after, and refusing both was tried and undone, as the table below says. After 32
  generations, earlier ones are used again, and a `LIMIT` is refused as before.
- **Tests:** `stop_duckdb_cannot_limit_a_table_once_a_type_has_changed`, `wrong_duckdbs_text_protocol_rounds_a_new_fraction` and
  `wrong_duckdbs_prepared_query_reads_ten_as_a_huge_integer`.

Another tester, also a model, found that the first form of this fix made these bugs. None was in 0.4.0.

| How it showed | Cause | Fix | Test |
| --- | --- | --- | --- |
| Knex's query was refused | Its `BEGIN` was taken for DuckDB's | Only a listing of all tables marks a connection | `stop_knex_query_is_refused_as_duckdbs_scan` |
| So was a text `postgres_scan`, for good | Its connection never learns a generation | The same | `stop_text_protocol_scan_is_refused_for_good_once_a_type_has_changed` |
| So was a `postgres_query` with quoted names | Its description was taken for a scan | Only a simple query is one | `stop_postgres_query_with_quoted_names_is_refused` |
| So was a recursion | It copies once in each round | A description lasts for its transaction | `stop_unprepared_recursive_query_is_refused_as_prepared` |
| So was each new DuckDB after 32 generations | The one with one page was given out again | Only later ones are | `stop_new_duckdb_is_refused_after_many_attach_to_the_past` |
| A view was misread | A look-up in another schema counted as meeting its generation | Look-ups of one name don't count | `wrong_duckdb_misreads_a_view_after_asking_for_its_history` |
