# An older client's `*` had the newest order

- **Found by:** the tester of clients
- **Cases:** `wrong_old_clients_star_is_misread_beside_a_column_named_window`,
  `wrong_old_clients_star_is_out_of_order_beside_a_with_of_its_name`
- **How it showed:** Copies swapped values beside a column named `window`, a WITH of the table's name, a table in
  brackets, or `IN table`.
- **Cause:** WINDOW and CONFLICT always ended a clause, a WITH had no scope, and the last two weren't rewritten.
- **Fix:** Each is read as SQLite reads it.
- **Data that it reached:** Swapped values stay.
- **Cost:** None.
- **Test:** The cases, and `versions/views.rs`.
- **Where only SQLite can expand a `*`,** as in a `NATURAL JOIN`, the table first became a subquery. That had no rowid, no
  schema name and no `INDEXED BY`. The table's name now carries the order to SQLite (`sqlite/src/stars.rs`). The test is
  `views::an_older_client_reads_a_rowid_beside_the_star_of_a_natural_join`.
- **That fix's first form leaked,** as the tester of the fixes found. A client could type such a name, and so read an
  index's own tables unseen by their guard, or have a table of that name read another. It now leads only to an ordinary
  table that is behind no index, and only if no table has the name itself. The cases are
  `leak_mark_of_an_order_shows_deleted_rows` and `wrong_table_with_the_mark_of_an_order_reads_another_table`.
