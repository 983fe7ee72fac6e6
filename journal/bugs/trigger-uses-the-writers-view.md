# The newest triggers used an older writer's views

- **Found by:** the review of 0.3.0, and the tester of clients
- **Cases:** `wrong_trigger_reads_the_writers_old_view`, `wrong_trigger_writes_through_the_writers_old_view`,
  `wrong_new_trigger_reads_a_new_views_column_name_as_text`
- **How it showed:** A trigger stored 105 for 5, fired an old INSTEAD OF trigger, or took a new column's name for a
  string.
- **Cause:** Triggers were the newest, but views were the client's. A view that it lacked was handed over in the newest
  names.
- **Fix:** The lens has hidden copies of the newest views and their triggers, in the client's names, and the triggers
  use those. Publishing refuses a view that can't be put so. Under a version that is already published, such a trigger
  refuses the older client's write.
- **Data that it reached:** Published versions are mended too. Wrong values that were stored stay.
- **Cost:** Such a lens takes a few milliseconds more to build, once.
- **Test:** The cases, and `versions/views.rs`.
