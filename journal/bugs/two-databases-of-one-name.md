# A join on _db paired the rows of two tenants

Found by the tester of the manual's caveats. Cases: `analysts/wrong_join_on_db_pairs_two_databases_of_one_name`. The tester
of the core found what the first fix broke: `wrong_one_snapshot_gives_a_name_to_two_databases`,
`wrong_deleted_database_comes_back_in_live_tables` and `wrong_iceberg_keeps_a_database_that_live_tables_have_dropped`. The
tester of clients found the last too, as `wrong_iceberg_table_has_two_databases_of_one_name`.

**How it showed.** After a delete and a create of one name, some snapshots had both databases.

**Cause.** The deletion and the new database reach the lake by different ways.

**A fix that failed.** Live tables left out the older database. They then disagreed with the feed, with Iceberg and with
`/at/`, which broke P4 in the promise check. And the older came back once the newer was deleted too.

**Fix.** The name means the older until its deletion arrives, as in `/at/`. Live tables and views keep both databases'
rows, and call the newer `NAME#ID` (`tables/namesakes.rs`). Iceberg serves each file that may hold the newer with
a second `_db` column after its bytes, and a footer that names that one, as it does for added defaults.

**Not taken.** Adding `_db_id` to each join on `_db` would miss joins through groups, and `GROUP BY _db`. Holding the
new database back would not mend the snapshots that exist, and would let one region hold up another's writes.

**Data.** Old snapshots are read in the same way.

**Cost.** The first query of a snapshot that uses `_db` reads the list of the app's databases, as only joins on `_db` did.

**Tests.** `a_name_means_the_older_database_until_the_lake_has_its_deletion`, in place of the first case, which rests on
timing. `wrong_one_snapshot_gives_a_name_to_two_databases` covers the others. Two of those asked for the failed fix's
rule, that the older leaves, and it asks that the table, the feed and `/at/` agree, and that the name means the same in Iceberg.

**What the fix broke.** At first Iceberg left the newer out, so it lacked rows that the query API had at its snapshot. The
independent review found that, and `wrong_iceberg_lacks_a_database_that_waits_for_its_name` tests it with three readers. Showing
the last snapshot with no such database was not taken: one region that is cut off would have stopped the whole app's tables.
A publication's index has format 3 for the list of those databases.
