# Rows that `SELECT *` had copied took a later default

- **Found by:** the tester of the core
- **Cases:** `loss_copied_rows_take_a_later_default`
- **How it showed:** After a release changed a default, stored `'USD'` read as `'EUR'` at the home. The lake kept
  `'USD'`.
- **Cause:** SQLite runs `INSERT INTO a SELECT * FROM b` by copying records, so a row from before an added column lacks
  it in `a` too. An upgrade wrote such rows out only for a column that was added to that very table.
- **Fix:** When a default or type changes, the upgrade reads the column, and copies the table if any row lacks it.
  Turning SQLite's transfer off would change rowids, and leave the rows that it has already copied.
- **Data that it reached:** A home that has already changed has the wrong values, and the lake the right ones until each
  row is next written. A fork has the lake's.
- **Cost:** Changing any default reads its table once, where it only edited text.
- **Test:** The case, and `rows_that_were_copied_without_a_column_keep_its_value`.

Live rows that this left different in the lake are now [found and mended](../verifying-the-lake.md).
