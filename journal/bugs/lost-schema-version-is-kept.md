# Lake nodes kept a schema version that was lost

- **Found by:** the review of 0.3.0.
- **How it showed:** Once a lost version's number was published again, queries and the past used the old definition.
- **Cases:** `wrong_restored_lake_keeps_a_lost_schema_version`, `wrong_running_lake_node_keeps_a_lost_schema_version`.
- **Cause:** A version was read by its path, whether or not `head` named it, and cached by its number. Copies of the
  past were cached by record numbers, which are given out again too.
- **Fix:** Only a version that `head` names is read. A node empties those caches when it sees that the lake has been
  reseeded.
  Each node's cache of the catalog's versions is checked against the catalog before it is used, also by a release.
- **Data that it reached:** A fork that was made with the wrong definition keeps its values: make it again.
- **Cost:** Cold caches after a reseed, and one more read of the catalog in each release.
- **Tests:** The cases.
