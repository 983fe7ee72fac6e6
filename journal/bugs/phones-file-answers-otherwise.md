# A phone's file answered otherwise than the home

**Found by** testers of 0.5.0, which were models.

**How it showed.** After a retype, `DELETE … WHERE cost > 100` removed a job that cost `'7'`. After a `VACUUM`, pulls deleted the wrong rows of a table with no key. `changes()` was always 1.

**Cause.** A retyped column has no type in the file, and nothing converted it. `VACUUM` renumbers a table that has no index. The package's own write came last on the connection.

**Fix.** Formulas, checks and views get the rewriting that exports have, with the newest type in the first two. The package converts each use in the app's own statements, except in results and as text. An older phone's formulas take the newest type and collations. A table with no key gets an empty partial index. `changes()` and its like are refused unless they follow the app's own write in a transaction.

**Tried and dropped.** Sending converted values would have made every comparison right, but phones are promised each value as it was written. A hidden generated column with the type would have shown in `SELECT *`. libSQL's replicas and exports run their readers' SQL with nothing of ours in between, so they can't have both. Our first rewriting matched names across the whole statement. A tester broke it with aliases, compounds and a column called `end`, and showed a join going from 3 ms to 6.6 s. Names are now resolved query by query.

**Cost.** Each retyped column gets an index on a phone, which serves only joins of two such columns. `DISTINCT`, `UNION`, `USING` and `ON CONFLICT` still go by values as written. Each file with such a column or a table with no key takes one snapshot.

**Tests.** `wrong_phone_keeps_deleted_rows_of_a_keyless_table_after_a_vacuum`, `wrong_phone_misreads_a_retyped_column_and_deletes_the_wrong_rows`, `wrong_phones_changes_function_counts_the_packages_own_write`, and `answers.test.js` and `releases.test.js`.
