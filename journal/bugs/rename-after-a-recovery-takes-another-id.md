# After a recovery, renaming a table gave it another's id

- **Found by:** the tester of the operator's tools.
- **How it showed:** History lost the table's rows, and so did the home at its next recovery.
- **Cause:** A renamed table was known by its place among all tables. A recovery makes those behind a full-text index or an R*Tree last,
  but keeps the lake's list in its old order.
- **Fix:** It is known as the table whose name is gone. That holds in a database which was recovered earlier too.
- **Data that it reached:** The home's rows are right. Copy them into a new table, and make the index again, to give them to the lake.
- **Cost:** None.
- **Test:** `loss_rename_after_a_recovery_empties_a_table_in_the_lake`.

Live rows that this left different in the lake are now [found and mended](../verifying-the-lake.md).
