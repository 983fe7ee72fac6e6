# A union lost a column's retype or its COLLATE

Found by the review of 0.3.0. Cases: `analysts/wrong_retyped_column_in_a_union`, `recursive-union-of-nocase`.

**How it showed.** `cost = 7` missed an old `'007'` once `UNION ALL SELECT 0` was added. A recursive `UNION` kept
`alpha` and `ALPHA`.

**Cause.** The constant had been cast to the mixed type, and so seemed able to give text, which ends a type in SQLite.
DataFusion drops a recursion's duplicates by their bytes.

**Fix.** An arm is judged by its type before that cast. Such a recursive `UNION` is refused, with advice. Text with no
digit, which converting leaves alone, no longer ends the retype either. Beside other text, in a `UNION` or a subquery's
`CASE`, the column can be selected, and comparing it is refused: no row says any longer which arm it came from.

**Data.** Nothing stored was wrong.

**Cost.** Those refusals.

**Tests.** The cases, and `a_retyped_column_keeps_its_type_beside_a_number_or_a_word`.
