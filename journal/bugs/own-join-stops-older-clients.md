# An own view that joins on a renamed column stopped every older client

- **Found by:** a new test of older clients' `*`
- **How it showed:** A database made a view with `NATURAL JOIN` or `USING` on a column that older versions call otherwise, or
  don't have. Every request of those versions then failed, whatever it read.
- **Cause:** SQLite refuses to rename such a column, and that error ended the fitting of the whole schema.
- **Fix:** After that error the objects are renamed one by one. One that can't follow is made to fail when it is used, since
  its text would join on other columns. An upgrade that would leave one so fails, as before.
- **Data that it reached:** None.
- **Cost:** None.
- **Test:** `own::an_own_join_on_a_renamed_column_fails_alone_for_older_clients`.
