# A cascade into a dropped table skips the trigger that keeps its index

- **Found by:** an independent tester, which was a model
- **How it showed:** Older clients' searches found a deleted note, and their next inserts failed on its id.
- **Cause:** Every client's delete cascades into a dropped table, but only clients that know the table have its triggers.
- **Fix:** Writers that lack the table get those of its triggers that write only virtual tables, use no view and have no `RAISE`. They are never stored.
  Migrations fire them if they are published from cluster version 3 on, so that replays of earlier ones stay as they were.
- **Wrong guess:** The stored templates were taken to serve any version. They only mark the names that differed when they were published, so the
  first try had the release refused. The case let a refusal pass, and no longer does.
- **Left:** An index that has such entries already keeps them until it is rebuilt.
- **Tests:** `stop_old_clients_inserts_fail_after_a_cascade_skips_their_index` and `a_cascade_into_a_dropped_table_keeps_its_index_in_step`.
