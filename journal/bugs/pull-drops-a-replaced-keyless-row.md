# A pull drops a new row of a keyless table that replaces on conflict

**Found by** an independent tester, which was a model. 0.4.0 does the same. It is **still open**.

**How it shows.** From JavaScript, a phone inserts rows into a table with `UNIQUE ON CONFLICT REPLACE` and no primary key, replaces some, and pulls before it pushes. One row is gone, and no call fails. A push before the pull keeps it.

**Likely cause.** The replay gives new rows other rowids, and then deletes a replaced one by its former rowid. With a plain `UNIQUE` [that pull fails](keyless-upsert-of-several-rows-fails.md). Here the constraint replaces, so it goes on.

**Fix.** None has been tried.

**Test.** `loss_pull_drops_a_replaced_row_of_a_keyless_table_that_replaces_on_conflict` is marked.
