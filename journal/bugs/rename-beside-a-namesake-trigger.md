# A table that shared its name with a trigger lost its rows when it was renamed

- **Found by:** the generated releases that pass names among kinds of object
- **How it showed:** After `ALTER TABLE a RENAME TO c` in an app with a trigger called `a`, the new version read `c` as empty.
- **Cause:** A table counts as renamed if its name is gone after an `ALTER`. Triggers have names of their own, but were
  searched too. So the rename was taken for a drop and a new table.
- **Fix:** Only tables are searched.
- **Data that it reached:** A version that was published so stays as it is. The rows are in the table that older versions read, until
  the last of those is retired, and after that in the past. An own table kept its rows at home, and history took them for dropped.
- **Cost:** None.
- **Test:** `a_table_that_shares_its_name_with_a_trigger_keeps_its_rows_through_a_rename`, and the generator beside it.
