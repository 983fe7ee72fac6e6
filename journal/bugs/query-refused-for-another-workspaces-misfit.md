# A query of one workspace was refused for another's misfit

- **Found by:** a tester of 0.5.0, a model.
- **How it showed:** `WHERE _db = 'acme' AND EXISTS (…)` was refused for a key in another database, and so was a `LEFT JOIN` under the advised `WHERE fits(key)`.
- **Cause:** A join checks every key of both sides, and DataFusion passes a condition across only an inner join.
- **Fix:** `declared/narrowing.rs` gives each side the other's conditions on an equal column, and puts `fits(key)` beneath an outer join.
- **Not taken:** Checking keys after the join. A key that may equal anything makes the join try every pair of a database's rows.
- **Limit:** A row that only the join itself would leave out is still checked.
- **Tests:** `promise_query_of_one_workspace_is_refused_for_anothers_misfit`, and the random comparison with a seed of 3.
