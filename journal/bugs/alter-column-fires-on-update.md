# `ALTER COLUMN` fired `ON UPDATE`, and emptied its children's keys

**Found by** the tester of clients. **Case:** `loss_alter_column_fires_on_update_and_empties_children`.

**Cause.** It converts values by `UPDATE t SET c = c`, with triggers off but foreign keys on.

**Fix.** Both are off for that. If the session has foreign keys on, orphans in the table and in its children are counted before
and after, and the statement fails if there are more.

**Stored data.** The children's old keys are in history. **Cost.** Two scans of each related table.

**Tests.** The case, and `failures::alter_column_sets_off_no_action_and_leaves_no_orphan`.
