# Audit entries of 0.4.0 kept a restore's SQL

- **Found by:** the developers, as a limit of the [first fix](audit-trail-keeps-a-restores-sql.md).
- **How it showed:** After an update and a complete erasure, the trail, a node's audit file and the catalog's packs had
  the literals.
- **Cause:** Only new entries left the field out.
- **Fix:** A node takes it out of its own file and of the catalog as it starts, and out of the copies that others send.
  A reseed does so for what it merges.
- **Cost and limits:** Each start reads the restores' entries once. The lake's past of the catalog, which no read gives,
  has the old rows until retention ends.
- **Tests:** `a_restores_sql_leaves_the_file_and_the_rest_of_its_entry_stays`, and
  `leak_audit_entries_of_0_4_0_keep_a_restores_sql`, which needs that version's binary. So does
  `leak_catalogs_past_keeps_a_restores_sql_of_0_4_0`, which shows the limit and is marked to fail.
