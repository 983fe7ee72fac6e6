# Alembic's batch mode deleted a rebuilt table's children

**Found by** the tester of clients, a model, and was a known issue.

**Cause.** Alembic counts on foreign keys being off, as they are in Python's `sqlite3`. Here they are on, and its client can't
keep a pragma.

**Fix.** Once `_alembic_tmp_t` [has the rows](leftover-alembic-table-turns-off-foreign-keys.md), `DROP TABLE t` runs with them off. A refusal would have left Alembic's users with no way
to migrate. **Tests:** `statements/wrong_reads_of_our_own_change_a_statements_outcome`, and
`test_a_table_that_is_rebuilt_as_alembic_does_it_keeps_its_children`.

**Cost.** If a failed migration has left a whole copy behind, a real drop of that table leaves its children.

Alembic 1.21.0 itself kept the children too, under `CASCADE`, `NO ACTION` and a key to the table itself.
