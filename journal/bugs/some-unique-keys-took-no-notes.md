# Some unique keys took no notes

**Found by** an independent tester, which was a model. Random statements on phones then showed the third.

| How it showed | Cause | Fix |
| --- | --- | --- |
| An upsert by a partial or an expression's index, a pull and a push deleted the row's children. With no primary key, a `REPLACE` by one failed every push | Only plain keys were searched for [a clash](../push-notes.md) | The index's own terms and filter are searched too |
| With no primary key, an insert that `UNIQUE … ON CONFLICT REPLACE` acted on failed every push. It worked in 0.4.0 | The note went by the statement's policy alone | Such a key's note says that the row is replaced |
| There, an update that displaced a row was refused, or dropped in silence | An update with a row in its way takes no note | That row is deleted first, unless the statement has another policy |

**Cost.** Each insert searches those indexes twice more. Turso scans the table if an index's collation is not its column's. A phone can't rename a column that such an index reads, as with other unique keys.
Turso doesn't tell a trigger of an explicit `OR ABORT`, so in the third case that replaces too.

**Test.** `loss_upsert_by_a_partial_or_expression_index_deletes_children`, `stop_insert_into_a_keyless_table_that_replaces_on_conflict_ends_pushes`, and "an update obeys a constraint that replaces" in `pushes.test.js`.

**What failed.** Brackets around a lone column keep Turso from using its index. Reading columns without an alias did not let them be renamed: Turso rewrites no subquery in a trigger's `WHEN`.

## Still open

Each has a marked test. So do [four more that these notes brought](notes-of-clashes-abort-slow-and-refuse.md).

| Bug | On 0.4.0 | Why it stays |
| --- | --- | --- |
| `UPDATE OR REPLACE` that displaces a row by such an index fails every push | The same | A trigger's new values have neither affinity nor collation, so a filter could choose a wrong row to delete |
| A phone can't rename a column of a key | It can, if it pulls before it pushes | Those subqueries would have to run in a trigger's body, at every insert. Without them an upsert deletes children, which is worse |
| `UPDATE OR REPLACE` that sets a NULL in an own table's `NOT NULL DEFAULT` column fails every push, or with no key is lost in a pull | It works | The client seems to record the NULL once a table has any `BEFORE UPDATE` trigger. The home can't tell that from an older version's NULL, which must be refused. Without those triggers, far commoner writes are lost. An app's table now refuses that update at once, which `pushes.test.js` tests. In an own table, that trigger was tried and kept the phone from renaming the column |
