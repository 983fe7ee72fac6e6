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
- **Cost and limits:** Streams still wait for the reseed. So does Iceberg, if the store lacks an erasure, since what it publishes is stored.
- **The refusal through a view:** Its first fix [changed answers](erasure-changes-another-databases-past-answer.md),
  and was undone. Even the case's `2 * cents` depends on the erased rows, as an overflow there makes the column real. Finding
  types from only the named databases would change answers that past snapshots have given.
- **Second fix:** The lake has the erased rows until their batch begins, which is half of `lake.erase_seconds`. Until then the search for types reads them as it did at that
  moment, so the types and answers are the same. Only storage classes come out of it. If it fails, the query gets `ERASED`, since SQLite's error may quote a row.
- **Still open:** Once the batch has begun, the query gets `ERASED` as before. Take two lakes that differ only in one erased value, 1 or 1.5. Their
  `hours / 2` for another database differed before, and no byte differs after the purge, so no answer is right for both. The purge would have to record the classes of each computed
  column at each past snapshot, which is a new format and means computing every view at all of them.
- **Tests:** `promise_erasure_refuses_another_databases_past_through_a_view`, `leak_error_of_a_view_quotes_an_erased_row`,
  `promise_one_erasure_makes_a_put_back_stores_past_unreadable`,
  `promise_put_back_store_hides_an_erased_database_and_answers_for_the_others`.
  `promise_purge_refuses_another_databases_past_through_a_view` is marked to fail. `stop_iceberg_refuses_a_kept_snapshot_until_the_reseed`
  showed that Iceberg's wait needed no erasure: a load first looked for the newest snapshot. One that names a shredded snapshot now does without that.
