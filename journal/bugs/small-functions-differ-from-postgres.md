# Some functions gave other answers than PostgreSQL's

The tester of clients suspected these, and each was reproduced beside PostgreSQL 15. Nothing is stored. The test of the fixes is `wrong_small_functions_differ_from_postgres`.

| How it showed | Cause | Fix |
| --- | --- | --- |
| `factorial(4) / 5` was 4 | It gave an integer | It gives a numeric |
| `to_date('1968', 'YY')` was in 2019 | The digits that the last field left over were ignored | They are refused |
| `[[:punct:]]` missed '€' | It was the library's class, of ASCII only | It is whatever is printed and no letter, digit or space. Of the first 50,000 characters it has 5,080 and PostgreSQL's 5,105, which counts a no-break space, for one |
| 24:00 in an array was sent to Postgres clients as NULL | The library's times have no 24:00 | It is refused |

**Left open until 0.4.0:** `'3'::jsonb -> 0` is NULL, where PostgreSQL gives 3 (`wrong_first_element_of_a_jsonb_scalar_is_null`). For `json` it gives NULL too, and
the two are one type here, so changing `element` would only move the mistake. No fix was tried: it needs a type of its own for `jsonb`.

**No bug:** `round(1.005::float8, 2)` is 1.01, and 1.0 at a home. PostgreSQL has no such function, and the dialect's tests define it as the rounding of the double's numeric. The manual now says so.

**Closed in 0.4.0:** `jsonb` is a type of its own, which `->` and `#>` keep. Arrow has no third type of text to spare, so it is held as bytes until it reaches the reply.
