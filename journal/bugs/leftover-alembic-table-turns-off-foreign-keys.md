# A table that Alembic left behind turned off foreign keys for a drop

**Found by** an independent tester, a model, in a fix that was never released. **Case and test:**
`homes/wrong_leftover_alembic_table_turns_off_foreign_keys_for_a_drop`. More are in
`statements/wrong_reads_of_our_own_change_a_statements_outcome`.

**Cause.** The copy's name alone was taken for a rebuild.

**Fix.** The copy must have as many rows as the table, with the same primary keys. Beside an empty one, the drop is an ordinary one. Beside
one with other rows it is refused, as either guess could lose rows: it may be a rebuild that another client's write has overtaken.

**Cost.** The drop reads both tables' keys. A rebuild that changes a key's text, as from `'007'` to 7, needs the pragma.

**A later fix.** A leftover copy that had every key was still taken for a rebuild. Alembic sends the copy's `INSERT`, the drop and the rename in
one transaction, so only a copy that this transaction has filled counts now, and the commit fails if no table has the dropped name. A script that
sends them one by one needs `BEGIN` or the pragma. The test is `loss_whole_leftover_of_alembic_lets_a_parent_be_dropped`.
