# An erasure was called complete while a node had its rows

- **Found by:** an independent tester, which was a model.
- **How it showed:** They were on a stopped lake node, in a written-off region that had returned, and in a region that
  was put back.
- **Cause:** Only edges that were not declared dead were asked, and only about unfinished erasures, so one that was put
  back copied the database into its new files as live.
- **Fix:** A lake node that is silent holds up completion until it answers or is declared dead. A dead edge counts while
  it answers. Each call to an edge also names the finished erasures.
- **Cost and limits:** A call names only the last 10,000 of those. `db show` still says complete between a put-back and
  the purge that follows its reseed. A lake node that answers is taken to have dropped its copies.
- **Tests:** `leak_erasure_is_complete_while_a_stopped_lake_node_has_a_copy`,
  `leak_erasure_is_complete_beside_a_written_off_region_that_has_its_rows`,
  `leak_put_back_region_keeps_an_erased_databases_bytes`.
