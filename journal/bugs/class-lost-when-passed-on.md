# as_integer was NULL for an integer that had been passed on

Found by the tester of the manual's caveats, and the review of 0.3.0. Cases:
`analysts/wrong_as_integer_loses_a_value_that_is_passed_on`, `as-integer-after-coalesce`, `typeof-max`.

**How it showed.** In a column of integers and reals, 5 became a real after `CASE`, `coalesce`, `max`, `lag` or a
subquery.

**Cause.** Only a plain reference had a twin of the values as written.

**Fix.** Each expression that picks one of its operands has a twin, which picks among theirs. Arrays and recursions have no
room for one, so there a whole number is refused.

**Data.** Nothing stored was wrong.

**Cost.** Only for queries that ask about classes.

**Tests.** The cases, and `a_value_that_is_passed_on_keeps_its_class`.
Also `a_class_that_cannot_be_told_is_refused`.
