# An error named the table `__tw_new`

- **Found by:** a tester, which was a model.
- **How it showed:** A write with the wrong number of values for a retyped column's table got "table __tw_new has 1 values for 2 columns".
- **Cause:** Such a write's values are read through a common table expression, which SQLite checks first.
- **Fix:** The message loses its first three words. That leaves what SQLite says of an insert that lists its columns.
- **Test:** `promise_miscounted_values_name_an_internal_table`.
