# A cursor gave an erased database's rows

- **Found by:** an independent tester, which was a model.
- **How it showed:** A `FETCH` had them after the erasure was complete.
- **Cause:** A query fixed which erasures it heeded when it was planned.
- **Fix:** A run keeps its scans. Each fetch from a cursor or a portal checks them against every erasure so far, and
  each batch of any result against those whose bytes are being removed.
- **Cost and limits:** Such a query gets `UNAVAILABLE`, and must be run again. Rows that are already in a socket's
  buffers still arrive.
- **Tests:** `leak_postgres_cursor_gives_an_erased_databases_rows`. Portals, `COPY` and HTTP have no test.
