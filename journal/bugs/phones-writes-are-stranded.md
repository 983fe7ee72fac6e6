# A phone could never pull again, or never get at its pending writes

**Found by** testers of 0.5.0, which were models.

**How it showed.** A file with over 10,000 writers had every pull refused. After its database was made again, no call gave its pending writes. Drizzle's `casing` was lost in transactions.

**Cause.** A pull listed every writer. A file could never change its database. Drizzle reads its options only from its third argument.

**Fix.** A pull lists writers in turns. Once a sync has found the database gone, `rejected()` also lists the outbox, and `rejoin()` moves the file to the new database if that has the tables and columns that they wrote. A fork numbers its own tables anew, so they are matched by name. The transactions keep their stamps, so a fork's marks keep them from being applied twice.

**Tried and dropped.** Moving the outbox to the rejections would have let the manual's own handler dismiss it all after a mistyped URL.

**Cost.** Between two turns of such a pull, the file may show a pushed write on top of a later one.

**Tests.** `stop_file_that_was_opened_10001_times_offline_never_pulls_again`, `stop_phones_drizzle_transaction_ignores_the_casing_option`, `stop_phones_pending_writes_are_stranded_when_a_database_is_made_again`, and `files.test.js`. The case with 10,001 writers takes minutes, so CI leaves it out.
