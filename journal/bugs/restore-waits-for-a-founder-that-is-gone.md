# A restore from a backup waited for a founder of the catalog that was gone

- **Found by:** the tester of the operator's tools.
- **How it showed:** A region was evacuated, and later everything was restored from a backup, with that region's edges taken out of the configuration as the manual says.
  The catalog never got a leader, and waited for a node with no name, which could not be declared dead.
- **Cause:** `catalog` in the file still had that node's id, and the founders gave it a seat.
- **Fix:** The catalog is founded on those of its first members that the file still lists. The driver fills the other seats.
- **Regression:** The tester of the lake's fixes took out two edges of three, and the last founded a cluster that kept each write on one disk. Now none is founded with fewer edges than `catalog` lists (`loss_new_cluster_acknowledges_writes_on_its_only_edge`).
- **Not taken:** Choosing other founders in their place. An edge that has the catalog alone would then pass for a founder that is a moment ahead, and no longer show that the cluster has one.
- **Data that it reached:** None. A cluster that waits like this has served nothing: empty its edges' folders and start it again.
- **Cost:** None.
- **Test:** `stop_restore_from_backup_waits_for_an_evacuated_founder`.
