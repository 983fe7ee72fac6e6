# An older client's ALTER spoiled the app's triggers, views and indexes

- **Found by:** the tester of clients
- **Cases:** `loss_old_clients_alter_of_own_table_rewrites_the_apps_triggers`
- **How it showed:** After an older client dropped a column of its own table, one of the app's triggers deleted every
  row.
- **Cause:** SQLite's RENAME COLUMN and DROP COLUMN turn each double-quoted name in `sqlite_schema` that they can't
  resolve into a string. That table has the newest names, and an older client's connection has others.
- **Fix:** Those two statements are refused unless the client has the stored names. A connection also takes the app's
  triggers and views from the version whenever the stored text differs.
- **Data that it reached:** Spoiled triggers and views work again at once. A spoiled partial index needs a release that
  drops it and makes it again. Rows that a trigger deleted need a restore.
- **Cost:** An older client must send these statements without naming its version.
- **Test:** The case, and `versions/own.rs`.
