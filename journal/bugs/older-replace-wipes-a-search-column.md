# An older client's REPLACE wiped a full-text column

- **Found by:** the review of 0.3.0
- **Cases:** `loss_old_replace_wipes_added_search_column`
- **How it showed:** A column that a release had added to an FTS5 table became NULL.
- **Cause:** The hook that keeps hidden columns works on b-trees only.
- **Fix:** The insert reads those columns from the row that it replaces. A contentless table has none to read, so there
  it is refused.
- **Data that it reached:** Wiped values are in the past.
- **Cost:** One lookup for each such column.
- **Test:** The case, and `versions/search.rs`.
