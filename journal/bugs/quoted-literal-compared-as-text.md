# A quoted number or blob was compared as text

Found by the tester of the manual's caveats, and the review of 0.3.0. Cases:
`analysts/wrong_quoted_number_beside_max_is_compared_as_text`, `blob-as-it-was-printed`.

**How it showed.** `HAVING max(hours) > '9'` dropped 100, and `serial = '\x00ff'` found nothing.

**Cause.** SQLite's rule was followed, by which only a column's type converts a literal.

**Fix.** Beside an expression that can only be a number, a quoted number is one. Beside a blob, so is `'\x…'`.

**Data.** Nothing stored was wrong.

**Cost.** Such comparisons now differ from a home's, and agree with PostgreSQL's.

**Tests.** The cases, and `a_quoted_number_is_a_number_beside_one`. The comparison with SQLite still draws these shapes,
and asks SQLite without the quotes.
