# A view of totals had a row for an erased database

- **Found by:** a tester of 0.5.0, a model.
- **How it showed:** Under `without_erased`, a view of `count(*)` gave 0 for the erased database, and so changed averages.
- **Cause:** The view was run for every database that existed at the moment, while its tables hid the erased one's rows.
- **Fix:** `Lake::databases_in` hides the same databases as its scan. It costs nothing.
- **Tests:** `wrong_view_invents_a_row_for_an_erased_database_that_is_left_out`.
