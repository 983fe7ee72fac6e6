# A cascade into a dropped table skips the trigger that keeps its index

- **Found by:** an independent tester, which was a model
- **How it showed:** Older clients' searches found a deleted note, and their next inserts failed on its id.
- **Cause:** Every client's delete cascades into a dropped table, but only clients that know the table have its triggers.
- **Open:** No fix was built. The newest version's clients and later migrations would need those triggers too, under hidden names, and only the ones
  that can't refuse a write or change a table that they know.
- **Tests:** `stop_old_clients_inserts_fail_after_a_cascade_skips_their_index`, which is expected to fail.
