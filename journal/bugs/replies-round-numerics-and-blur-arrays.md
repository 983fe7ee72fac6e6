# JSON and CSV rounded exact numerics, and made different arrays look the same

Found by the review of 0.3.0, and the tester of connectors. Cases: `analysts/wrong_exact_numeric_is_rounded_in_csv`,
`analysts/wrong_different_arrays_look_the_same_in_a_reply`, `array-of-a-mixed-column-in-a-reply`.

**How it showed.** A sum lost its last digits. `[Lee, Ann, ]` stood for two names or three.

**Cause.** Numerics went through a double, and arrays through Arrow's display.

**Fix.** A numeric of a fixed scale is written digit for digit, and an array as PostgreSQL writes it. An array of a
mixed column is refused.

**Data.** Nothing stored was wrong.

**Cost.** The text of arrays changes, and numerics keep their trailing zeros.

**Tests.** The cases, and `arrays_are_written_as_postgres_writes_them`.
