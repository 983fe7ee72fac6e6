# Some numerics couldn't be sent over the Postgres protocol

- **Found by:** the tester of clients.
- **How it showed:** A numeric of 29 digits failed, and so did `ARRAY[a / 3.0]`. After five runs, JDBC's NULL `BigDecimal` failed
  a statement as stale.
- **Cases:** `stop_jdbc_null_decimal_fails_a_prepared_statement`.
- **Cause:** The library encodes 28 digits, and no array of numerics without a scale. A NULL numeric is planned as a double,
  which wasn't sent as the numeric that the client had been told of.
- **Fix:** Numerics have an encoder of their own, which takes integers and doubles too. Such an array is of doubles, as its
  items would be alone. A longer numeric in an array is refused by name.
- **Data that it reached:** None is stored.
- **Cost:** Each numeric passes through its text.
- **Tests:** The case, and `test_numerics_of_any_length_are_sent`.
