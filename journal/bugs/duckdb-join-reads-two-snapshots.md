# An attached DuckDB's join read two snapshots

- **Found by:** an independent tester, which was a model.
- **How it showed:** Once a column had changed its type, a join saw half a transaction.
- **Cause:** A table's made-up pages say which types DuckDB was told. In a join, its extension reads a table of two tasks or more on a
  second connection, with no transaction. The first guess, that it sends `BEGIN` late, was wrong: that line was a third connection's.
- **Fix:** From cluster version 3, the first change of type gives the table one page, so it is never split. After later changes, a scan that
  is outside any transaction takes the snapshot that its token's open transactions have exported at that node, and is refused if there are several.
- **Not chosen:** One page for every generation. A new connection's scans would then be refused after a second change.
- **Cost:** After a second change, concurrent joins of one token can be refused, and a DuckDB of the first must clear its cache to read that column.
- **Open:** After a second change, the join is still torn if DuckDB's connections reach different lake nodes.
- **Test:** `wrong_duckdb_join_sees_half_a_transaction_once_a_type_has_changed`.
- **A lead:** For `ORDER BY c NULLS FIRST LIMIT 10`, DuckDB 1.5.5 itself sends `WHERE ("c" IS NULL)`. That query is answered rightly, so the fault is the extension's.
