# A user gained or deleted another user's rows

**Found by** testers of 0.5.0, which were models.

**How it showed.** Ann made a job under a deleted job's key, and pulled Bob's visits. After a key was widened and its table dropped, her delete by the old key removed Bob's row too.

**Cause.** Nothing looked for children when a parent got its key. For a dropped table, the phone's own key passed for the stored one.

**Fix.** A write that gives a parent a key needs that no child has it when the transaction begins, unless the user then owned that parent. Children in tables that the phone's version lacks are looked for just before, under a live version that has them. A dropped table's stored form is that of the last version that has it, and a delete that meets two rows is rolled back.

**Tried and dropped.** We first meant to check only within the push. Its SQL can name only its own version's tables, so a table that was added later would have leaked.

**Cost.** One lookup for each child table of a new parent. A user who deletes a parent with no cascade can't make it again later while its children are there. The lookup in other versions' tables is not atomic with the push: it would miss a parent that somebody made, gave children and deleted between the two.

**Tests.** `leak_user_takes_anothers_rows_by_creating_their_deleted_parent`, `loss_users_delete_in_a_dropped_table_removes_another_users_row`, and `own-rows.test.js`.
