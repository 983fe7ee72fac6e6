# An import leaves the original of a conversion empty

- **Found by:** a tester of 0.5.0, which was a model
- **How it showed:** Older clients read NULL in every imported row, and saving one wiped its value for newer clients too.
- **Cause:** A file has only the newest version's columns, and was loaded with all triggers off.
- **Fix:** An import's connection fires the former triggers that write only what was dropped, and no others. A table whose triggers look something up is filled after the rest.
- **Tried and dropped:** Refusing imports while a conversion is live would stop them for as long as one older client is left. Running the triggers after the load would need batches of its own.
- **Wrong guess:** That no other connection which is loading needs a trigger. The past computes stale JSON values again with them, so the import has a flag of its own.
- **Cost:** An import also writes the originals, and fails where a client's insert of the same row would fail in such a trigger.
- **Tests:** `loss_import_leaves_a_converted_column_empty_and_older_clients_save_that` and `loss_import_leaves_moved_tables_and_lookups_empty`.
