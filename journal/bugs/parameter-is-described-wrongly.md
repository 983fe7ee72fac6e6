# A parameter was described by the values that its column had held

- **Found by:** the tester of connectors, and the tester of clients.
- **How it showed:** asyncpg cut 10.50 to 10 beside a `DECIMAL` column of whole numbers. It couldn't bind a number
  beside `avg`, or to `round`, `lag` or `generate_series`.
- **Cases:** `wrong_asyncpg_is_told_to_cut_a_price_to_an_integer`, `stop_asyncpg_cannot_bind_ordinary_parameters`.
- **Cause:** The column read as a bigint. A numeric with no fixed scale had no Postgres type. Statements were described
  with NULL for each value, which some functions refuse.
- **Fix:** A parameter beside integers is a numeric unless the column was declared for integers. Arguments that must be
  constants are described with examples. A result that was described as a double is sent as one.
- **Data that it reached:** None is stored. Ask again.
- **Cost:** Describing a statement with an integer parameter plans it once more.
- **Tests:** The cases, and `test_parameters.py`.
- **Tried:** At first a whole value stayed a numeric, so `c / $1` was no integer division, as the tester of the fixes
  showed in `wrong_asyncpg_integer_parameter_makes_division_fractional`. It is now bound as an integer.
- **What the fix broke:** A result that used a numeric parameter was described as a double, which an integer past 2^53 doesn't
  fit (`stop_asyncpg_cannot_compute_with_a_wide_integer`, from the tester of the fixes). It is now a numeric. And asyncpg sends
  100.0 as it sends 100, so a `DECIMAL` was divided as an integer (`wrong_asyncpg_float_divisor_becomes_an_integer`, from the
  tester of clients). The column's declared type now decides, as in PostgreSQL, for one more planning.
- **The same beside `sum`:** The tester of clients saw 1.5 cut to 1 in `sum(n) * $1`, where PostgreSQL has a numeric. Such a
  parameter is now a numeric too. Test: `test_described_statements_take_ordinary_values`.

`promise_bound_values_and_formats_agree` compares bound values with literals, in each format.
