# An archive or a merge was taken for a rename

- **Found by:** an independent tester, which was a model
- **How it showed:** After a release merged two tables, older clients read quotes among their jobs, even after a withdrawal. After one
  archived a table, they lost its triggers and unique keys. An archive with its own ids was refused. No release had these bugs.
- **Cause:** The fix for Django's renames took any plain copy of the key into an empty table for a rename.
- **Fix:** It must be the only copy, take each column to the same place, and fill a table that no other statement uses. Both tables must have
  the same definition and unique indexes but for names, and nothing may depend on either. Any other copy is a drop and a new table, as in 0.4.0.
- **Cost:** A rename by copy that changes anything else strands older clients' writes again, which a dry run lists as a risk. An archive that
  is its table's exact twin can't be told from a rename.
- **Tests:** `only_a_whole_copy_into_a_twin_is_a_rename`, and the cases `wrong_merge_of_two_tables_is_taken_for_a_rename`,
  `wrong_copy_and_drop_stops_older_clients_triggers_and_keys` and `stop_archive_with_its_own_key_is_refused_as_a_rename`.
