# A quoted infinity beside numbers was text

Found by the tester of clients. Case: `wrong_quoted_infinity_turns_numbers_into_text`.

**How it showed.** `price > '-Infinity'` found no row, and `coalesce(price, 'Infinity')` sorted as text.

**Cause.** Only a finite number counted as a quoted number.

**Fix.** Infinity and NaN are doubles when compared with numbers, and among the results of reals. Among integers they
stay words, where PostgreSQL has an error.

**Data and cost.** Nothing stored was wrong. It costs nothing.

**Tests.** The case.

**Mended since.** The tester of the fix found that it made reals of exact numerics (`wrong_quoted_infinity_turns_exact_numerics_into_reals`).
Among those it is now refused.
