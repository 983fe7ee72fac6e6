# A binary parameter was read as text unless its statement had been described

- **Found by:** the tester of clients.
- **How it showed:** With `statement_cache_size=0`, asyncpg's `WHERE id = $1` found no row, and gave no error.
- **Cause:** Parameters got their types only from `Describe`. That client describes a statement, parses it again, and binds in binary.
  PostgreSQL finds the types at `Parse`.
- **Fix:** A binary value with no declared type is read in the type that a description would give, and the results are sent in those types too
  (`postgres/extended.rs`).
- **Not taken:** Keeping the last description for the same text. Behind a pool, the second `Parse` can come on another connection.
- **Data that it reached:** None is stored. Ask again.
- **Cost:** Such a statement is planned as for a description at each `Bind`.
- **Test:** `wrong_asyncpg_without_a_statement_cache_binds_numbers_as_text`.
