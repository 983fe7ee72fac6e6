# A failed `CREATE TABLE` failed the next statement

**Found by** an independent tester, a model, as a lead. Random triples of failing `CREATE`s reproduced it on a cluster.

**How it showed.** In a transaction with earlier DDL, a table whose generated columns form a loop was refused. The next statement that
used any table got `UNAVAILABLE`, "SQLite changed the schema unasked", at every try. FTS5 had no part in it.

**Cause.** SQLite finds the loop after it has loaded the table, and leaves it to the next statement to notice the schema's cookie. Ours
for that was cached, with the cookie from before the failure, so it noticed nothing.

**Fix.** That statement is prepared each time. **Cost.** One short statement more to prepare after DDL.

**Test.** `a_transaction_goes_on_after_a_table_that_fails_its_last_check`. An earlier try of 1,320 scripts had not shown it.
