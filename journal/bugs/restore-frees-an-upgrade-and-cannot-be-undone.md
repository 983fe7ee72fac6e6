# A restore let a failed upgrade run, and could then not be undone

**Found by** an independent tester, which was a model.

**How it showed.** A row that only a stage allowed kept a database from taking the withdrawal. A restore removed it with other later rows, the
withdrawal ran, and the undo that the restore had offered was refused.

**Cause.** Rows that fail an upgrade have no place after it. That holds for any failed upgrade, and not only for a withdrawal.

**Fix.** No undo can put a NULL in a required column, so the restore is refused before it changes anything, and so is its preview. It names the release
and the row's fault, and `--with-release` goes ahead. A whole restore whose own rows fail the upgrade too is not refused.

**What the fix broke.** Its tester found that a restore of one table was refused whichever table was at fault
(`stop_restore_of_one_table_is_refused_for_another_tables_rows`). It now asks only for a table that the upgrade uses.

**Test.** `loss_restore_into_a_withdrawn_stage_cannot_be_undone`.

**Own tables.** That narrowing missed an own table whose foreign key or trigger fails the upgrade, as another tester found
(`loss_restore_of_an_own_table_unblocks_an_upgrade_unasked`). If the upgrade writes rows, the restore now asks for any own table that a key or
trigger may reach, even if another table is at fault.
