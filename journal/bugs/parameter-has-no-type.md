# A parameter with no type was compared as text, or cut to its neighbour's type

- **Found by:** the review of 0.3.0, the tester of connectors and the tester of clients.
- **How it showed:** With node-postgres, `HAVING max(cost) > $1` found nothing. `WITH p AS (SELECT $1 AS rate)` turned
  0.25 into 0.
- **Cases:** `wrong_bound_number_is_compared_as_text`, `wrong_number_parameter_after_max_is_text`,
  `wrong_untyped_number_finds_nothing_in_a_view`, `wrong_parameter_that_is_selected_alone_is_rounded`.
- **Cause:** A value with no declared type was text, and only a column's affinity made it a number. A parameter that was
  selected alone got its value after its readers had been planned.
- **Fix:** If such a value is spelled just as a number is, and the statement shows a number in its place, it is bound as
  one. A selected parameter is bound as early as an operand.
- **What that left,** found by the tester of clients (`wrong_number_as_text_finds_nothing_in_an_untyped_generated_column`,
  `wrong_untyped_parameter_finds_nothing_beside_json_extract`): `10.50` and `true` stayed text, as did any number beside a mixed value,
  and DuckDB's text scans kept their quotes. Now any spelling counts, unless the statement names a column that was retyped to
  text, whose old 7 must not equal `007`. A comparison with a mixed value is made twice, for its numbers with the number and for
  the rest with the text (`postgres/untyped.rs`). Choosing one type there would lose the rows of the other.
- **What that broke,** found by the tester of the fixes: a parameter that was also compared with a number lost its text, as did `$1 IN (a, b)`
  (`wrong_untyped_parameter_that_is_used_twice_loses_its_text`). Those forms now keep a text such as `007`.
- **Replaced since:** Those special cases missed other forms. [Each comparison now decides](untyped-parameter-in-comparisons.md).
- **Data that it reached:** None is stored. Ask again.
- **Cost:** A statement with such a value is planned once more.
- **Tests:** The cases, and `test_parameters.py`.
