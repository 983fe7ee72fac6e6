# Some parameters were described as text

- **Found by:** the tester of clients.
- **How it showed:** asyncpg refused to bind dates to `generate_series($1::date, …)`, booleans to `done = ANY($1)` and a number to `to_timestamp($1)`.
  `to_timestamp('20260102')` was a date, where PostgreSQL reads seconds.
- **Cause:** A series can't be planned without its values, `ANY` asked only for arrays of numbers, and `to_timestamp` takes text too.
- **Fix:** A series' parameter has the type of its cast, `ANY` asks for booleans, and `to_timestamp` takes a parameter or a quoted number for seconds.
- **Left as it was:** `day = ANY($1)` is described as an array of text. The manual promises arrays only of numbers, booleans and text.
- **What that broke,** found by the tester of the fixes of SQL across databases (`stop_to_timestamp_refuses_a_parameter_that_is_a_date`): psycopg's date as text was parsed as seconds.
  Text with no type that is no number now stays text.
- **Cost:** A driver that goes by the description, as asyncpg does, must write `$1::timestamptz` for a time.
- **Data that it reached:** None is stored.
- **Test:** `stop_asyncpg_cannot_bind_dates_to_a_series_or_a_list`.
