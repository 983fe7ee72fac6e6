# The notes of clashes abort an app, slow its inserts, and refuse its changes

**Found by** an independent tester, which was a model, once [partial and expression indexes took notes](some-unique-keys-took-no-notes.md). All four are **still open**.

| How it shows | Cause | Marked test |
| --- | --- | --- |
| Both clients get `SIGABRT` if a transaction goes on after an upsert of 300 rows has failed at its last. One of 50 rows didn't abort. A plain unique index does it too, and 0.4.0 doesn't | Probably a trigger's cursor on a page that the statement gives back, [as before](failed-insert-aborts-the-app.md). Which cursor is not known | `stop_app_aborts_after_its_bulk_upsert_fails` |
| Beside an index on `(email COLLATE NOCASE) WHERE …`, 300 inserts among 50,000 rows take 7.6 s, against 0.02 s without notes | Turso searches no index whose collation is not its column's. Its plans show the same scan for an index with no `WHERE` | `slow_insert_reads_the_table_beside_a_partial_index_with_a_collation`, which rests on timing and is not in CI |
| `DROP COLUMN` fails after `DROP INDEX`, unless a sync comes between. So does renaming a column of the index's `WHERE` | The trigger names the index's columns, and outlasts it | `stop_phone_cannot_drop_a_column_after_its_partial_or_expression_index` |
| With `pushOperationsThreshold`, a repeated `INSERT OR IGNORE` gets "push again" twice. The third push succeeds. A plain unique key did so already | The notes make equal batches, which `Trail::find_start` can't tell from a repeat | `promise_repeated_ignored_inserts_fail_two_pushes_of_a_batching_file` |

## Why the notes stay

Each of the four comes from the search for a clash, so to undo its cause is to take no note. An upsert by such an index then deletes the row's children, and undoes other writers' changes, with no error. That is worse than each.

| Bug | Decision |
| --- | --- |
| The abort | Kept. It loses only the open transaction: with both clients, the reopened file was sound and pushed its earlier commit. An app that rolls back after the error avoids it |
| The scan | Kept. It costs only time, and a column that is declared with the index's collation is searched by the index |
| The refused `ALTER TABLE` | Kept. It changes nothing. A sync after `DROP INDEX` lets the column be dropped, and the home can rename one |
| The two failed pushes | Kept. Nothing is lost, and the error says what to do |

## What failed

**No notes for a table with no cascade or trigger.** Such a table has something to lose too. Without the note, an upsert is pushed with every column, and undoes another writer's change to one that it didn't set.
`loss_upsert_by_a_partial_or_expression_index_resets_other_columns` shows it with both clients, on 0.4.0 and on the build before those notes. It now guards them.

**Giving the search the index's collation.** `clash_in` already does. Eight spellings were put to `EXPLAIN QUERY PLAN` in both clients, with `COLLATE` on either side, both or neither, brackets, `IN`, `BETWEEN` and `INDEXED BY`.
Each scans unless the column itself has that collation.
