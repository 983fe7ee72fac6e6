# An emptied catalog could not be rebuilt once its members had changed

- **Found by:** the tester of the operator's tools.
- **How it showed:** The new catalog never had a leader, and later reseeds took it for an existing one.
- **Cause:** One of its founders remembered that it had left the old one, and so took no seat.
- **Fix:** Before any group is founded again, every edge is told to forget having left it.
- **Data that it reached:** None. Empty the leaderless catalog's members again, and reseed.
- **Cost:** None.
- **Test:** `stop_emptied_catalog_is_not_rebuilt_after_its_members_changed`.
