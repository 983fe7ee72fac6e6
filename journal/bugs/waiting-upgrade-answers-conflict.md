# An upgrade that only waited its turn gave CONFLICT

- **Found by:** the tester of the manual's caveats
- **Cases:** `promise_healthy_database_refuses_reads_while_a_neighbour_upgrades`
- **How it showed:** Clients of the new version got a code that says not to retry.
- **Cause:** An upgrade that is put off is listed as failed.
- **Fix:** A request that names a later version then gets `UNAVAILABLE`.
- **After a change of leader:** Reading the code showed that the next leader still gave `CONFLICT`, until its own try had
  found the upgrade large, or for as long as a full buffer kept it from trying. It now goes by the listed cause.
- **Data that it reached:** None was changed.
- **Cost:** None.
- **Test:** The case, and `p9_nor_is_it_while_the_next_leader_finds_out_that_it_is_large` in the edge's scenarios.
