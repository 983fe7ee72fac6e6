# A narrow restore left tables that could not be written

**Found by:** the tester of the operator's tools.

| How it showed | Cause | Test |
| --- | --- | --- |
| Updates of restored rows failed with `SQLITE_CORRUPT` | Their triggers deleted entries that a contentless index hadn't got back | `stop_narrow_restore_makes_rows_under_a_contentless_index_unwritable` |
| Writes failed with "foreign key mismatch" | `--table` dropped a newer unique index that another table refers to | `stop_table_restore_drops_the_unique_index_that_a_foreign_key_needs` |
| `--table` failed with "index already exists" | A renamed table still had the index's name | `stop_table_restore_fails_if_the_renamed_table_has_its_index` |

**Fix:** Each is refused before anything changes, with the way on. None can be done without changing what lies outside the restore.

**Data that it has reached:** Undo the restore, or make the index again.

**Cost:** A table that such triggers keep a contentless index for goes back only with the whole database.

**The first fix** looked at today's triggers, as the tester of fixes found, and so missed a dropped table's. It now looks at those that the restore
leaves (`stop_table_restore_of_a_dropped_table_corrupts_its_contentless_index`).
