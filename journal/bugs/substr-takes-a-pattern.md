# `substr` took a quoted position for a pattern

- **Found by:** the tester of clients.
- **How it showed:** `substr(day, '6')` gave `6` or NULL, as `wrong_substr_takes_a_bound_position_for_a_pattern` shows with
  a bound value.
- **Cause:** `substr` and `substring` were one function, whose form for a pattern won.
- **Fix:** Only `substring` has that form, as in PostgreSQL.
- **Data that it reached:** None is stored. Ask again.
- **Tests:** The case, and the form `substr({text}, '2')`, which the dialect's tests compare with PostgreSQL.
