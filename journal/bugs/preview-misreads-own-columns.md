# A restore's preview hid values, and the console gave wrong reasons

**Found by:** a tester with a browser.

| How it showed | Cause | Fix |
| --- | --- | --- |
| After an own column's rename, every row read as changed from NULL, and the value to be overwritten was not shown | The preview paired columns by name | It pairs them by id |
| Rows read as changed with no changed cell, as the restore would drop a column | Only the moment's columns were listed | The dropped ones are too, and a sentence names each |
| After that restore, a diff, Activity and a row's history had a drop, an add and a change from NULL | The restore makes the table anew, so its columns have new ids | A column with no namesake is paired with the one that a rename in that table joins it to |
| "Nothing differs any more", when the rows' parents were deleted in another table | All the rows were left out | It is refused, and the preview keeps its controls |
| **Earlier** compared a record with itself | Only one of the two moments moved | Both do, if they are neighbours |
| A future time was blamed on a group, and a page past the end on an empty table | | Each says so |

**Not taken:** Undoing a rename with `ALTER TABLE`, which keeps the ids. It would cover only a restore that changes nothing else in the table, and none that
has been made already. Refusing whenever some rows wait for another table's would stop restores that bring the other rows back today.

**Tests:** `wrong_preview_and_diff_misread_an_own_tables_columns`, `console-restore.test.js` and `console-past.test.js`.
