# An older client's CREATE TABLE AS had the newest order of columns

- **Found by:** the review of 0.3.0
- **Cases:** `wrong_old_clients_copy_has_columns_out_of_order`
- **How it showed:** Copying the rows back swapped their values.
- **Cause:** All own DDL was left as typed, since its text is stored. This query isn't stored.
- **Fix:** It is rewritten like any query.
- **Data that it reached:** Existing copies have the right values under each name.
- **Cost:** None.
- **Test:** The case.
