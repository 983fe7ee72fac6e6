# An attached DuckDB's join read two snapshots

- **Found by:** an independent tester, which was a model.
- **How it showed:** Once a column had changed its type, a join saw half a transaction.
- **Cause:** A table's made-up pages say which types DuckDB was told. In a join, its extension reads a table of two tasks or more on a
  second connection, with no transaction. The first guess, that it sends `BEGIN` late, was wrong: that line was a third connection's.
- **Fix:** From cluster version 3, the first change of type gives the table one page, so it is never split.
- **Tried and undone:** After later changes, a scan outside any transaction took the snapshot that its token's open transactions had exported.
  A token doesn't name a session, though. A tester found about half of two DuckDBs' joins refused (`stop_concurrent_duckdb_joins_are_refused`), and a
  join at another session's snapshot (`wrong_duckdb_join_reads_another_sessions_old_snapshot`).
- **Not chosen:** One page for every generation. A new connection's scans would then be refused after a second change.
- **Cost:** After a second change, a DuckDB of the first must clear its cache to read that column.
- **A bug that this made:** A DuckDB that attached at a moment before the first change counted as a second, and got the others refused. All connections of
  one `ATTACH` give the same moment as they start, so each moment now has generations of its own, in an object of its own
  (`stop_duckdb_is_refused_once_another_attaches_to_the_past`).
- **Open:** After a second change, or the first before cluster version 3, the join is still torn, as in 0.4.0
  (`wrong_duckdb_join_sees_half_a_transaction_once_two_types_have_changed`, marked to fail).
- **Test:** `wrong_duckdb_join_sees_half_a_transaction_once_a_type_has_changed`.
