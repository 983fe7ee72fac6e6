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

## What this fix broke

A tester, again a model, found three faults in it.

- The outer query of a `DISTINCT` or `UNION` gave every result through `coalesce`, which has no affinity or collation, so a `DELETE` took the wrong rows. A result that has only one form is now a bare column.
- A term of `ORDER BY` was moved among the results, where it could not see aliases. They are now spelled out. That is refused inside a subquery or beside a table function, where a name could mean something else.
- A recursive `UNION` converted its results, and gave 7 for `'007'`. It now keeps them if every arm also gives the row's primary key, since equal rows then have one spelling. Otherwise, or if the recursion sorts by the column, the converted value may be compared, but showing it is refused.

We dropped the idea of removing duplicates after the recursion, as one that only an outer `LIMIT` ends would never finish.

The tests are `loss_phones_distinct_or_union_beside_a_retyped_column_strips_other_columns_types`, `stop_phones_distinct_cannot_sort_by_an_expression_of_an_alias`, `wrong_phones_recursive_union_changes_a_retyped_columns_values`, and two more in `answers.test.js`.
