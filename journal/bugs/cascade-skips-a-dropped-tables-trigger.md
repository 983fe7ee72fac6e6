# A cascade into a dropped table skips the trigger that keeps its index

- **Found by:** an independent tester, which was a model
- **How it showed:** Older clients' searches found a deleted note, and their next inserts failed on its id.
- **Cause:** Every client's delete cascades into a dropped table, but only clients that know the table have its triggers.
- **Fix:** Publishing refuses to drop such a table while a live version has it (`publish/cascades.rs`). A trigger that only adds to a log, or
  writes the parent or the table's own copy, doesn't count.
- **Drops that 0.4.1 or earlier published:** The same function (`keys/upkeep.rs`) tells each newer client's lens which keys have such a trigger, and the lens gets a trigger
  on the dropped table that refuses their action. So deleting a childless parent still works. A first try refused only where a home parts children itself, and so missed the cascades that SQLite runs.
  Nothing is refused if the table's copy has a trigger for that index by now. Refusing
  older clients' searches instead would also have covered the entries that are already stale, but would stop every search for the sake of a few rows.
- **Data that it reached:** A home has no record of whose an entry is, so it deletes none. Its examination deletes every row whose triggers keep the index, on a draft
  that it throws away, and looks at what is left (`keys/suspect_indexes.rs`). That needs no reading of the triggers, and finds stale words under a rowid that was used again. If anything is left, clients that have the table
  can't read the index until one vouches for it. Firing the skipped triggers from the lake's history was the other design. It would corrupt a contentless index that was rebuilt since, and fails past retention.
- **What no server can mend:** A total, or any other plain table that such a trigger kept. Under 0.4.1, a cascade leaves a count of 2 beside one note. In one database a client then
  runs `SET notes = notes - 1`, and in another `SET notes = 1`. Had the trigger fired, they would hold 0 and 1. But 0.4.1 recorded rows and no SQL, so both have the same rows and records
  (`promise_total_that_0_4_1_left`, which needs that release's binary). Nor can a home refuse only the stale ones: a count of 2 beside one note is sound if it began at 1, and the history that tells them apart
  ends at retention. So the index's test would refuse older clients' reads in sound databases. `schema status` names such tables instead, and the manual has a query for the databases.
- **Tried and undone:** Writers that lack the table got those of its triggers that write only virtual tables, use no view and have no `RAISE`.
  A second tester, also a model, found two worse bugs in that. If a successor table keeps the index by now, the old trigger took live rows out of
  searches. If the release emptied a contentless index, its `'delete'` failed the newest version's deletes of a parent as corrupt.
- **Wrong guesses:** That an index still mirrors a dropped table unless another has its name, and that a trigger with no `RAISE` can't fail.
  Any newer client may write the index itself, so the schemas don't tell whose an entry is. The try also missed a trigger that writes a plain table too.
- **Tests:** `wrong_cascade_under_0_4_1_left_deleted_rows_in_a_search` opens a cluster that 0.4.1 wrote. `stop_old_clients_inserts_fail_after_a_cascade_skips_their_index` and `stop_old_clients_inserts_fail_if_the_index_trigger_also_counts` now
  meet the refusal. `wrong_dropped_tables_trigger_takes_live_rows_out_of_a_search` and `stop_parents_cannot_be_deleted_after_a_dropped_tables_index_is_emptied`
  do too, and guarded against the undone fix.
