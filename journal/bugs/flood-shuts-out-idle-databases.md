# A flood got idle databases refused

**Found by** the tester of the manual's caveats. **Cases:** `promise_flood_of_one_database_shuts_out_a_stranger`,
`promise_flood_of_a_few_databases_shuts_out_the_rest`.

**Cause.** Requests were counted in 1,024 counters by the hash of the name, so one database in 1,024 shared a flood's count.
And four databases at their 4,096 places filled the node's 16,384.

**Fix.** Each database has its own count. A further 4,096 places are only for databases with under 16 requests under way.

**Cost.** Two uncontended locks for each request. **Test.** `admission::tests::no_idle_database_is_refused_for_the_floods_of_others`.
