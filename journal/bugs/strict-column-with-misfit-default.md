# A STRICT table took a column whose default doesn't fit

- **Found by:** the review of 0.3.0
- **Cases:** `stop_strict_column_with_misfit_default_breaks_the_past`
- **How it showed:** The past and exports failed with a type error.
- **Cause:** An added column with a constant default only edited the schema's text, where SQLite tests the rows.
- **Fix:** Such a column makes the table be copied, so the upgrade fails if it has rows.
- **Data that it reached:** A connection that is loading takes a column's own default whatever its type, so those moments can
  be read, exported and forked. Any other value of a wrong type is still refused. An UPDATE of the column mends a home.
- **Cost:** None.
- **Test:** The case, and `earlier::a_copy_of_the_past_takes_a_default_that_does_not_fit`.
