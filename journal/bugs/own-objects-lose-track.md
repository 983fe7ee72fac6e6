# A database's own objects were ruined by the app's renames and drops

- **Found by:** the review of 0.3.0
- **Cases:** `stop_own_view_is_ruined_by_a_rename`, `stop_own_search_table_does_not_follow_a_rename`,
  `stop_own_table_unwritable_after_parent_is_dropped`, `wrong_own_view_returns_a_hidden_name_as_its_value`
- **How it showed:** An own view named `__tw_0`, or gave a hidden column's name as its value. An own full-text table
  lost its content, and an own table took no writes once its parent was gone.
- **Cause:** SQLite did the renaming, and follows it neither through a view's columns nor into a module's arguments.
  Nothing was done when a hidden column or table went for good.
- **Fix:** Each view stands as a table while the objects that read it are renamed. Full-text arguments are edited.
  Hidden names get quotes that can't be a string's, and a foreign key goes with its parent. An object that SQLite itself
  couldn't carry over fails the upgrade.
- **Data that it reached:** Foreign keys and hidden names are mended as a connection opens. A view that names `__tw_0`,
  or a full-text table that missed a rename, must be made again.
- **Cost:** An own view whose subquery has an unnamed, renamed column holds its database's upgrade back.
- **Test:** The cases, and `versions/own.rs`.
