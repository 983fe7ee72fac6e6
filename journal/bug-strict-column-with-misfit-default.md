# A STRICT table took a column whose default doesn't fit

- **Found by:** the review of 0.3.0
- **Cases:** `stop_strict_column_with_misfit_default_breaks_the_past`
- **How it showed:** The past and exports failed with a type error.
- **Cause:** An added column with a constant default only edited the schema's text, where SQLite tests the rows.
- **Fix:** Such a column makes the table be copied, so the upgrade fails if it has rows.
- **Data that it reached:** A database that has upgraded can be mended with an UPDATE of the column. Its moments between
  the two still can't be read.
- **Cost:** None.
- **Test:** The case.
- **Still open:** The above, for versions of 0.3.0 or earlier. Its test is expected to fail:
  `earlier::a_copy_of_the_past_takes_a_default_that_does_not_fit`.
  Loading could skip the test of types, but imports rest on it.
