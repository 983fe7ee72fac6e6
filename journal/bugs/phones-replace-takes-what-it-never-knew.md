# A phone's REPLACE took columns and rows that the phone never knew

**Found by** a tester of this round's fixes, which was a model. [An earlier fix](phones-replace-runs-as-an-update.md) had made it.

**How it showed.** An offline phone's version was retired. Its `REPLACE` then set a newer column to NULL, and cascaded to a newer table. The same happened to a column that a database's own table had gained. And `INSERT OR REPLACE … ON CONFLICT DO UPDATE` deleted another writer's row, where SQLite fails.

**Cause.** The home spares what a live version can't see, but a retired version's write runs as the oldest live one's, and own tables have no versions. The package marked every change of a statement with `OR REPLACE`, even an upsert's.

**Fix.** The server compares the table in both versions: its columns, unique keys, triggers, and the tables that follow its deletes. If it has gained any, the write displaces nothing, and an insert becomes an upsert on its primary key. If the phone's table had triggers or cascades, by which an update differs, the insert is rejected with `SCHEMA_CHANGED` where a row has its key. In an own table, a missing column shows the change. The package never marks a statement that has an upsert clause.

**Tried and dropped.** Rejecting every such write would lose ordinary saves to an added column. Marking only the upsert's inserts would still let `DO NOTHING` replace a row that the phone had not pulled.

**Cost.** Definitions are compared as text, so a rename can count as a change. A row that such an upsert displaced on the phone is deleted at the home, with its delete triggers.

**Tests.** `loss_retired_phones_replace_wipes_newer_columns_and_children`, `loss_phones_upsert_with_or_replace_deletes_another_writers_row`, and `scenarios.test.js`.
