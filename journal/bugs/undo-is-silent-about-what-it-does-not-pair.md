# An undo said nothing of a wiped column that it didn't put back

- **Found by:** independent testers, which were models.
- **How it showed:** A release made a column or table anew, and had read the old one in a `WHERE` or defined the new one otherwise. The undo said that there was nothing to put back.
- **Cause:** What wasn't paired with its forerunner counted as added, and the forerunner's rows had not changed.
- **Fix:** Each old row is listed whose values the upgrade didn't leave in the new column or table. That goes by the rows, so a faithful copy lists nothing.
- **Not chosen:** Putting the values back. A release's recorded effects don't tell a filter from a move, after which the name may mean something else.
- **Cost:** The undo reads both sides of such a table. A sound conversion under the old name is listed too, as it isn't undone.
- **Tests:** `the_old_values_of_what_was_made_anew_are_listed_unless_they_are_there`, `wrong_undo_skips_a_wiped_column_that_a_where_read` and
  `wrong_undo_is_silent_about_a_wiped_column_with_a_new_constraint`.
