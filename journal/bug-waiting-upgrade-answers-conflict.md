# An upgrade that only waited its turn gave CONFLICT

- **Found by:** the tester of the manual's caveats
- **Cases:** `promise_healthy_database_refuses_reads_while_a_neighbour_upgrades`
- **How it showed:** Clients of the new version got a code that says not to retry.
- **Cause:** An upgrade that is put off is listed as failed.
- **Fix:** A request that names a later version then gets `UNAVAILABLE`.
- **Data that it reached:** None was changed.
- **Cost:** None.
- **Test:** The case.
