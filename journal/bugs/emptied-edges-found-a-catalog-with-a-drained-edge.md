# Emptied edges founded a catalog with a drained edge

- **Found by:** the tester of the fixes of revocations and recovery.
- **How it showed:** Emptied edges couldn't be reseeded while a drained founder of the catalog still ran.
- **Cause:** They took the cluster for new and founded the catalog with that edge, which refuses a seat that it has left.
- **Fix:** A founder that has left the catalog shows that the cluster has had one. So none is founded, until `lake reseed --yes` does it.
- **Data that it reached:** Empty those edges again, and reseed.
- **Cost:** None.
- **Test:** `stop_emptied_edges_found_a_catalog_with_a_drained_edge`.
