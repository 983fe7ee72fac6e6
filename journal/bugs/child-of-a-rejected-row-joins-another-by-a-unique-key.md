# The child of a rejected row joined another writer's row, by a unique key

**Found by** a tester of this round's fixes, which was a model. 0.5.0 has it too.

**How it showed.** Two phones each made job J-7 offline. The second job was rejected, and its charge was billed to the first.

**Cause.** The package set aside only the transactions that named a rejected primary key, and a file has no foreign keys.

**Fix.** A snapshot lists each table's `parent_keys`: the other columns that foreign keys refer to. Their values count as keys that a transaction makes.

**Tried and dropped.** Taking every unique key would set aside each later transaction that has a 1 anywhere, after a rejected row of rank 1.

**Cost.** The schema has a new field, so each phone downloads one snapshot. A reference that no foreign key declares is still followed only for primary keys.

**Tests.** `wrong_child_of_a_rejected_row_joins_another_writers_row_by_a_unique_key`, and `scenarios.test.js`.
