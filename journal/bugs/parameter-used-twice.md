# A parameter beside two types made every parameter text

- **Found by:** the tester of clients.
- **How it showed:** asyncpg couldn't bind a number in `hours > $1 OR visits > $1`.
- **Cases:** `stop_asyncpg_cannot_bind_a_parameter_that_is_used_twice`.
- **Cause:** DataFusion gives no types at all once two uses of a parameter disagree.
- **Fix:** The uses are gathered for each parameter. Numbers of several types make it a numeric, which cuts nothing. Any other
  disagreement leaves only that parameter as text.
- **What the fix broke:** One use beside a `DECIMAL` made a whole value a fraction in all, so `id / $1` was no integer division
  (`wrong_parameter_used_twice_no_longer_divides_as_an_integer`, from the tester of the fixes). The first use now decides, as in
  PostgreSQL.
- **Data that it reached:** None is stored.
- **Cost:** None.
- **Tests:** The case, and `test_parameters.py`.
