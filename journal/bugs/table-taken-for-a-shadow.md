# An app's table was taken for part of a full-text table

- **Found by:** the review of 0.3.0
- **Cases:** `loss_table_taken_for_a_search_shadow_is_dropped`, `stop_search_index_makes_a_table_unwritable`
- **How it showed:** Beside a full-text `docs`, the table `docs_content` took no writes, and the next ALTER dropped it.
- **Cause:** SQLite knows shadow tables by name alone, and was asked again at each change.
- **Fix:** Publishing refuses such a pair of names, in any live version. A table keeps the kind that it was made with. A
  home fails an upgrade whose earlier plan would drop such a table's rows.
- **Data that it reached:** An app that has the pair can rename the table, which the newest clients can then write. Rows
  that were dropped are in the past.
- **Cost:** None.
- **Test:** The cases, and `versions/refusals.rs`.
