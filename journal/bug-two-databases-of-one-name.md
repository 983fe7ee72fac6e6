# A join on _db paired the rows of two tenants

Found by the tester of the manual's caveats. Cases: `analysts/wrong_join_on_db_pairs_two_databases_of_one_name`.

**How it showed.** After a delete and a create of one name, some snapshots had both databases.

**Cause.** The deletion and the new database reach the lake by different ways.

**Fix.** A name is given out again only after its deletion, and ids rise. So live tables and views leave out each
database whose name a later one has at that snapshot (`Reader::replaced`). History keeps both.

**Not taken.** Adding `_db_id` to each join on `_db` would miss joins through groups, and `GROUP BY _db`. Holding the
new database back would not mend the snapshots that exist.

**Data.** Old snapshots are read in the same way.

**Cost.** The first query of a snapshot reads the list of the app's databases, as only joins on `_db` did. The row in
`history._deleted_databases` may come a few snapshots after the database has left the live tables.

**Tests.** `a_database_whose_name_was_taken_again_has_left_the_live_tables`, in place of the case, which rests on
timing. It replaces a test that expected the pairs.
