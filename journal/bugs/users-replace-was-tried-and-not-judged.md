# A user's REPLACE removed another user's row, or was rejected for nothing

**Found by** a tester of this round's fixes, which was a model. [An earlier fix](phones-replace-runs-as-an-update.md) had made both.

**How it showed.** Under the manual's conversion triggers, Ann's `REPLACE` deleted Bob's job, which had the same number. In an append-only table, her `REPLACE` of a new row was rejected by the update trigger.

**Cause.** The server asked whether another row was in the way by a trial in a savepoint, and the trial was not the real write. Its `OR IGNORE` hid clashes in triggers, and its `DELETE` or `UPDATE` fired triggers that a `REPLACE` doesn't. Two patches had each moved the difference elsewhere.

**Fix.** There is no trial. The real write runs, and is then judged by the rows that it displaced. A patch of three lines has SQLite flag the deletes that resolve a conflict, if the policy is the statement's own or one that a trigger inherited. The engine keeps those rows' keys and owner columns for a request that asks, and the push requires each to be the user's, or else rolls back. That covers the other tables with owners that the table's triggers write. A table's own `ON CONFLICT REPLACE` is judged in the same way.

**Tried and dropped.** Counting the table's rows before and after reads all of it for each write, and triggers change the count. Taking every delete that the pre-update hook reports would reject cascades within a table, and triggers that prune it. Allowing only the keys that the phone named would reject a trigger's copy of the user's own row.

**Cost.** Each delete makes one more call. A `REPLACE` now runs once instead of twice. While a database's home still runs 0.5.0, such a push gets `UNAVAILABLE`, and the phone keeps it. Tables that the phone's version lacks are not watched: there a trigger may change any row, as the manual says.

**Tests.** `loss_users_replace_removes_another_users_row_of_the_same_table`, `stop_users_replace_of_a_new_row_is_rejected_by_an_update_trigger`, and `own-rows.test.js`.
