# A database's own view silently loses a dropped column

- **Found by:** an independent tester, which was a model
- **How it shows:** `SELECT *` from a view of three columns gives two to the newest version.
- **Cause:** The view's column takes the hidden name of the one that it reads, and `*` leaves such names out. Subqueries and common tables do the
  same.
- **Tried and undone:** The upgrade gave each such result its old name with `AS`. A second tester showed that this did more harm than the bug,
  since no rename follows an alias. After a rename and a drop, a live older client lost its name for the column. After a drop and a rename to the
  same name, the view silently gave the dropped column's stale values. And the guard against that clash failed upgrades for renames in unrelated tables.
- **Fix:** Each client's lens gives such a result the column's last name, and the stored text stays as it was. If that name may mean another column
  by now, it gets a number. A view that others read keeps the hidden name too, since `ALTER TABLE` checks their stored text against it.
- **Not taken:** Having SQLite's `*` give hidden columns of subqueries. That would change what stored migrations do, and show the hidden name.
- **Cost:** Opening a connection to a database with such a view builds a scratch schema.
- **Tests:** `wrong_own_view_silently_loses_a_dropped_column`, `a_star_keeps_an_own_result_whose_column_was_dropped` and
  `a_write_to_an_own_view_reaches_its_dropped_column`. The undone fix broke `stop_older_client_loses_its_name_for_an_own_views_column`,
  `wrong_own_view_gives_a_dropped_column_under_its_successors_name` and `stop_rename_in_another_table_fails_an_upgrade_for_an_own_view`.
