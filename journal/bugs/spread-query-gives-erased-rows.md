# A spread query gave erased databases' rows while the lake couldn't commit

- **Found by:** an independent tester, which was a model.
- **How it showed:** With a full store and two lake nodes, a query with `without_erased` had rows of databases that both
  nodes knew to be erased.
- **Cause:** An unreleased fix numbered the registers of uncommitted erasures from the same start in each process. A
  worker took the query's number for its own, older register.
- **Fix:** Each process starts at one of 2^61 numbers, at random. A worker refuses a number that isn't its own, and the
  query runs again on its first node.
- **Cost and limits:** A large query runs on one node while an erasure can't be committed.
- **Tests:** `leak_spread_query_gives_an_erased_databases_rows_while_the_lake_cannot_commit`.
