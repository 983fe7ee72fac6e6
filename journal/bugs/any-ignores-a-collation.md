# ANY of a computed array ignored a column's collation

Found by the tester of clients. Case: `wrong_any_of_a_computed_array_ignores_nocase`.

**How it showed.** `email = ANY(string_to_array(…))` missed rows that `IN` found.

**Cause.** Only a written or bound array becomes `IN`. Any other is searched by its bytes.

**Fix.** Beside a column that is retyped or has a `COLLATE` it is refused, with advice.

**Data and cost.** Nothing stored was wrong. Such a query must use `IN (SELECT unnest(…))`.

**Tests.** The case.
