# A phone still compared a retyped column as it was written

**Found by** a tester of this round's fixes, which was a model. [The first fix](phones-file-answers-otherwise.md) was incomplete, and had left `DISTINCT`, `UNION`, `USING` and upserts open.

**How it showed.** A `DELETE` that compared `coalesce(cost, 0) AS c` removed the wrong rows at the home. `DISTINCT` took `'007'` and 7 for two values. An upsert missed a key's older spelling, and was rejected.

**Cause.** The package followed a type only through results that are bare columns. A result must stay as it was written, so it could not convert one that SQLite also compares.

**Fix.** The package now has the rules of `crates/sqlite/src/retyped/results.rs`.

- A subquery's column keeps its values as written only if every arm repeats a column of one type. Otherwise the arms convert.
- An alias that is compared is replaced by its expression, converted. Parameters are repeated with it.
- A query that removes duplicates or sorts a compound gives both forms, and an outer query groups by the converted one.
- `USING` becomes `ON`, with stars spelled out.
- A unique key gets a second index of its converted values, which an upsert's target then names.
- A column's collation is spelled out only where it would count.

`NATURAL JOIN`, `USING` beside a right or full join, `group_concat(DISTINCT …)` and a few compounds are refused with `NOT_SYNCABLE`.

**Tried and dropped.** Converting such results in place gives the right rows, but 7 where the home gives `'007'`. Refusing `DISTINCT` would have stopped ordinary queries for good after any retype. A wrong guess: we took `ORDER BY cost` to mean the first result of that name, but SQLite looks only at aliases and stars.

**Cost.** One more index for each unique key that has a retyped column. Of equal values, a phone may show another spelling than the home. The phone's own writes keep their spelling until they have been synced.

**Tests.** `wrong_phone_deletes_the_wrong_rows_by_an_alias_of_a_retyped_column`, `wrong_phones_distinct_keeps_two_spellings_of_a_retyped_value`, `stop_phones_upsert_on_a_retyped_key_makes_a_duplicate_and_is_rejected`, and `answers.test.js`.
