# A default after ON DELETE SET DEFAULT was missed

- **Found by:** the review of 0.3.0
- **Cases:** `wrong_past_misses_added_default`
- **How it showed:** Old rows showed 3 at the home, and NULL in the past and to analysts.
- **Cause:** Any word after DEFAULT was taken for its value, so the next clause became part of the foreign key. A column
  named `always` hid its first clause in the same way.
- **Fix:** Those words count only where the grammar has them.
- **Data that it reached:** A published version keeps its NULL, so a home writes the default out and logs those rows. It
  does that in the upgrade through that version, or once in a database that is past it (`engine/src/examination.rs`). The
  sweep reaches idle ones. A copy of the table in the same upgrade also filled in NULL, and now fills in the default.
- **Not taken:** Correcting the version would change what past snapshots answer. It would also be wrong for a database whose
  table an earlier release copied, where the home has NULL too. So moments from before the repair keep their NULL.
- **Cost:** Those rows are written once more. Each sweep reads the first page of such an app's databases.
- **Test:** The case, and the engine's `earlier::history_has_the_default_that_follows_set_default` and
  `earlier::a_later_copy_of_that_table_keeps_the_default`.
- **The repair's first form** updated the rows, which changed a stored JSON column, as the tester of the fixes found. A
  table with stored columns now has its rows only logged:
  `earlier::logging_a_missed_default_computes_no_stored_column_again`.
