# A series with a step of two signs was empty

- **Found by:** the tester of clients.
- **How it showed:** `generate_series(…, interval '1 day -1 hour')` gave no rows (`wrong_series_with_a_step_of_two_signs_is_empty`).
- **Cause:** DataFusion takes a step with any negative field for a falling one.
- **Fix:** Days and time are given one sign, which changes nothing in UTC. Months have no fixed length, so a step of months
  forward and days back is refused, with the engine's own message. The first fix also refused `'-1 month 1 day'`, which had been right
  (`stop_series_that_steps_back_a_month_less_a_day_gets_a_debug_dump`, by the tester of the fixes).
- **Data that it reached:** None is stored. Ask again.
- **Test:** Two forms of `generate_series`, which the dialect's tests compare with PostgreSQL.
