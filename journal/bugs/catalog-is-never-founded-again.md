# An emptied catalog was not always founded again

- **Found by:** the tester of the operator's tools, and the tester of operations.
- **How it showed:** If other edges kept their disks, or one was gone for good, no reseed could start.
- **Cases:** `stop_emptied_catalog_cannot_be_reseeded`, `stop_restore_from_backup_waits_for_dead_edge`.
- **Cause:** Edges found a catalog only once every edge has said that it has no group, and nothing else founded one.
- **Fix:** `reseed --yes` founds it if no edge that answers has it, and at most one is silent. The lake's copy then
  replaces it.
- **Data that it reached:** None was harmed.
- **Cost:** None.
- **Tests:** The cases.
