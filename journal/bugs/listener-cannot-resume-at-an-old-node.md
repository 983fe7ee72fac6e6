# A reused name's listener couldn't resume at a node of 0.4.0

- **Found by:** an independent tester, which was a model.
- **How it showed:** During an update, the id `3-db42` got status 400, at which an `EventSource` gives up.
- **Cause:** New nodes gave such ids whatever the cluster's version.
- **Fix:** Namesakes count from cluster version 3 on.
- **Cost:** Until then a listener can resume in a namesake, as in 0.4.0. Refusing plain ids while giving no others would refuse every resumption.
- **Test:** `stop_unfinalized_cluster_gives_ids_that_old_nodes_refuse`.
