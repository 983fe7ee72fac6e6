# A `WITHOUT ROWID` rebuild broke older clients

- **Found by:** an independent tester, which was a model
- **How it showed:** Their queries of `rowid` failed, and `last_insert_rowid()` gave another table's id.
- **Cause:** Publishing compared only the `INTEGER PRIMARY KEY`.
- **Fix:** It is refused unless those versions are retired. An app that has already done it can go on publishing.
- **Tests:** `a_table_keeps_its_rowids_while_a_live_version_has_them` and `wrong_old_client_loses_its_rowids_to_a_without_rowid_rebuild`.
