# Each delete in a database whose change of key had failed ended its app's stream

- **Found by:** an independent tester, which was a model.
- **Cause:** A delete has only the key under which it was made, and the consumer knows rows by the released one.
- **Fix:** The lake is asked for the old row, and the delete is sent with that row's released key (`history/src/feed/old_keys.rs`). An update that changes
  the released key is sent as a delete and an insert. A staged key is treated alike.
- **What still ends it:** Another row that has the same released key at that moment. The consumer holds one row for both, and no event can say which went.
- **Cost:** Each window with such a delete reads that database's whole table, to look for such a row.
- **Tests:** `stop_deletes_after_a_failed_change_of_key_end_the_apps_stream`. `stop_updates_after_a_failed_upgrade_end_the_apps_stream` asked for a refusal of
  a changed key, and now asks for the two events.
