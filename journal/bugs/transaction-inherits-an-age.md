# A new transaction inherited the age of the last

Found by the tester of the core. Case: `promise_new_transaction_inherits_the_age_of_the_last`. A loader that sent `COMMIT; BEGIN` in
one request lost a young transaction each minute.

**Cause.** The home gave whatever transaction a request left open the start of the one that it had resumed.

**Fix.** The engine says whether that transaction began in the request. If so, its time starts then, also if it is read-only.

**Cost.** Such a loader keeps the write lock for as long as it goes on, as it would on a SQLite file. No stored data is affected.

**Test.** `each_transaction_has_its_own_minute_though_one_request_ends_it_and_begins_the_next`, on a simulated clock.
