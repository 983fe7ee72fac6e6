# Renaming a virtual table broke sound own views and triggers

- **Found by:** the tester of the fixes of clients and SQL
- **Cases:** `stop_renaming_a_virtual_table_breaks_sound_own_views_and_triggers`
- **How it showed:** A release that renamed a full-text table broke a database's own view or trigger that has `table MATCH …`, and
  said nothing.
- **Cause:** The table's hidden column takes its new name, and SQLite doesn't follow that. The rename runs with `writable_schema`, to
  [pass over what is broken already](broken-own-view-fails-a-rename.md), which also hid this error.
- **Fix:** Under `writable_schema`, `ALTER TABLE` renames that column where it renames the table (`sqlite/src/upgrading.rs`). If a view or
  trigger that compiled before still doesn't, as when the new name is ambiguous, the upgrade fails as it would in SQLite.
- **Data that it reached:** None, as no release had the bug.
- **Cost:** Such a rename compiles each view and trigger twice.
- **Test:** The case, and two in `versions/own.rs`.

**The first fix** also failed the upgrade for an own view of a shadow table, though the same file made that table again, as the tester of fixes found. A missing
table is now passed over, as it was before (`stop_own_view_of_a_shadow_table_fails_a_rebuild_of_its_index`).
