# The past lacked an emptied `sqlite_sequence`

**Found by:** the tester of the core.

**How it showed:** After the last `AUTOINCREMENT` table was dropped, the home had an empty `sqlite_sequence`. The past,
an export and a fork had none, so a query of it failed there.

**Cause:** A copy is made from definitions, and SQLite makes that table only along with one that has a counter.

**Fix:** When the table is left alone, the database's own schema gets an entry whose SQL makes it. It is of the kind
that holds stored pragmas, so no format changes. A fork runs such SQL too.

**Tried and dropped:** Looking for an earlier counter in the history would give another answer once that has expired.

**Data that it has reached:** Such a database gets the entry at its next DDL or upgrade. Earlier moments still lack the
empty table (`stop_past_of_an_earlier_tidewater_lacks_emptied_counters`, which is expected to fail). Once the drop has expired, the
lake holds the same for it as for a database that never had a counter. Going by the app's earlier versions was tried too, and
dropped: a database that was made at a later version has no such table, and the lake doesn't keep a database's first version.

**Cost:** An upgrade of a database that has counters reads `sqlite_schema` once more.

**Test:** `the_table_of_counters_outlives_its_last_counter_in_the_past_and_in_copies`.
