# An erasure got other databases' past refused

- **Found by:** independent testers, which were models.
- **How it showed:** An earlier query of a view got `ERASED` though it named another database. A store that was put back
  refused every query until its reseed.
- **Cause:** The search for a view's types was checked as if it were the query. And each query first committed the
  erasures that the store lacked, which a store that is behind can't do.
- **Fix:** If the commit fails, a
  query at a moment goes by a register in the node's memory, which has the missing erasures after every real snapshot.
- **Not taken:** Skipping only erasures of databases that the backup lacks. That would have mended the case and not its
  kind.
- **Cost and limits:** Iceberg and streams still wait for the reseed.
- **Still open:** The refusal through a view. Its fix [changed answers](erasure-changes-another-databases-past-answer.md),
  and was undone. Even the case's `2 * cents` depends on the erased rows, as an overflow there makes the column real. Finding
  types from only the named databases would change answers that past snapshots have given. No second fix has been tried.
- **Tests:** `promise_erasure_refuses_another_databases_past_through_a_view`, which is marked to fail,
  `promise_one_erasure_makes_a_put_back_stores_past_unreadable`,
  `promise_put_back_store_hides_an_erased_database_and_answers_for_the_others`.
