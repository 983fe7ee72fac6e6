# Bound values were changed as they were read

- **Found by:** the tester of connectors, the tester of clients, and the review of 0.3.0.
- **How it showed:** Text lost one of two quotes, an instant its zone, a decimal its exactness, and a list of decimals
  its fractions. JDBC's `setDate` beside a timestamp failed on a statement's later runs.
- **Cases:** `wrong_bound_text_loses_one_of_two_quotes`, `wrong_bound_instant_loses_its_zone`,
  `wrong_bound_decimal_becomes_a_double`, `wrong_bound_list_of_decimals_loses_its_fractions`.
- **Cause:** The library unescapes text, drops zones, rounds lists of numerics and reads few spellings of a time. We
  turned a numeric into a double.
- **Fix:** Text, numerics, arrays in text and times with no declared type are read by our own code, and mean what their
  literals do.
- **Data that it reached:** None is stored. Ask again.
- **Cost:** None.
- **Tests:** The cases, `test_parameters.py` and `Jdbc.java`.
