# Numbers became text, and quotients doubles

- **How it showed:** `max` of a `CASE` with 9, 10 and a branch of text was `'9'`. `9007199254740993::numeric / 1` ended in 2. `bit_xor` of an
  emptied frame was 0. The manual admitted the first two.
- **Cause:** Text beside numbers took the type text, and a numeric with no fixed scale was cast to a double for the reply. DataFusion's `bit_xor` doesn't count its values.
- **Fix:** Text beside numbers is mixed, as at a home. JSON, CSV and the Postgres protocol have a quotient's digits. `bit_xor` uses our frames of bits.
- **Not taken:** Refusing text beside numbers, as PostgreSQL does. `coalesce(hours, 'none')` is ordinary in SQLite. For the same reason, such a choice is still
  spelled out where only text will do, as in `upper(…)` or `||`.
- **Cost:** `avg` of integers and a quotient are `numeric` over the Postgres protocol, as in PostgreSQL, and no longer `double precision`. A mixed column of a subquery must be cast
  inside it. Parquet keeps doubles, since few readers take over 38 digits, and refuses one that would lose a digit before the point.
- **Tests:** `wrong_case_of_text_and_numbers_makes_nine_the_maximum`, `wrong_numeric_quotient_is_rounded_to_a_double` and `wrong_values_lose_their_kind_on_the_way_to_a_reply`.
