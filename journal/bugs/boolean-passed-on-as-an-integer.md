# A BOOLEAN that was passed on became an integer

Found by the tester of clients. Case: `wrong_boolean_becomes_an_integer_in_a_subquery`.

**How it showed.** `(SELECT active …) = 'true'` found no row, and `lag(active)::text` was `1`.

**Cause.** Such a column holds integers, and only the bare column was known to be a boolean.

**Fix.** A subquery's value has its column's type. `nullif`, and the aggregates and windows that give one of their values, take
it as a boolean, as `coalesce` does. `min` and `max`, which PostgreSQL lacks for booleans, still give integers.

**Data and cost.** Nothing stored was wrong. Those functions fail on an integer other than 0 or 1 in such a column. `lag(done +
0)` takes it.

**Tests.** The case.
