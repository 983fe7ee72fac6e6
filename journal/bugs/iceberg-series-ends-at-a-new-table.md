# An Iceberg statement read a new table at a later snapshot

- **Found by:** the tester of clients.
- **How it showed:** A client that polled `jobs` joined it with a table that a release had just added, and found a row with no parent.
- **Cause:** If a series' snapshot lacked the table, `iceberg/series.rs` started a new series, perhaps in the middle of a statement.
- **Fix:** A name means what it meant at the series' snapshot, so a rebuilt table is given as it was. If there was no such table, the load is refused,
  and doesn't prolong the series.
- **Tried:** Refusing with 404. DuckDB hides its message, and says `notes does not exist! Did you mean "lake.field.notes"?`. It is now 400, which DuckDB and PyIceberg show.
- **Not taken:** 503, since an engine that repeats the load by itself would still get two snapshots. An empty table would be wrong for one that was renamed or filled by its release.
- **Cost:** A client that loads the new table alone is refused too, if it has loaded another within 3 s. One that never pauses is refused for up to two minutes.
- **Data that it reached:** None is stored. Ask again.
- **Test:** `wrong_iceberg_join_with_a_new_table_sees_half_a_transaction`.
- **What that broke,** found by the tester of the fixes of SQL across databases (`stop_busy_iceberg_client_has_a_renamed_table_under_neither_name`): A renamed table's old name
  was gone at the newest snapshot, and its new one wasn't at the client's. A name that the client's snapshot lacks is now looked up there by its table's id.
- **What that broke in turn:** After `y` became `z` and `x` became `y`, a busy client got the old `y` under both names, one by name and one by id. A table is now found by its id only if its
  old name can no longer be loaded, and is otherwise refused until the client moves on (`a_busy_iceberg_client_never_has_one_table_under_two_names`). Looking every name up by id would
  change a name's meaning in the middle of a statement.
