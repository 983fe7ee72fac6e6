# A lock refuses a restore across a retype (no bug)

- **Found by:** an independent tester, which was a model.
- **How it showed:** Once a locked app had retyped an `INTEGER` column to `REAL`, bringing back an older row got `SCHEMA_LOCKED`.
- **Tried, and undone:** Judging each value as the column's type would convert it. Clients read a retyped column's values as they were written, so the restore
  then put the text `'7'` into a locked `INTEGER` column. The manual promises that such a restore is refused.
