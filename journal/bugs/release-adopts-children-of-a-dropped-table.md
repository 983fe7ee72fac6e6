# A release's INSERT adopted the children of a dropped table

- **Found by:** the tester of the fixes
- **How it showed:** A file dropped a table, made it again and inserted a row. That row got the children of the old row with its id,
  where SQLite deletes them or fails.
- **Cause:** Orphans were [counted](table-made-again-inherits.md) only after the insert, so that a table can be filled from a backup.
- **Fix:** If every insert into the new table spells its rows out, the upgrade fails while a child refers to the old one
  (`publish/seeds.rs`). It passes if foreign keys are off, if SQLite would let the rows mend a deferred key, or if a later statement
  deletes, updates or copies those children. In a table that 0.3.0 or earlier made again, a new release's inserts get the guard
  that clients' have.
- **Rows from a query** were at first all taken for the old table's (`wrong_refilled_table_adopts_the_dropped_ones_children`). Now an insert
  counts as a copy back only if it takes the key from a table that the app's files filled from the dropped one, under the key's own name.
  Before the first other insert, the upgrade fails if a child has no parent among the rows that are or will be copied back.
- **Data that it reached:** Children that were adopted can't be told from a row's own. Versions that are published already run as they did.
- **Cost:** A file that drops a table of constants and fills it again must turn foreign keys off, as in SQLite.
- **Test:** `rows_that_a_file_spells_out_adopt_no_children_of_a_dropped_table`, and `earlier::a_later_release_adopts_none_of_those_children`.

**The first fix** also failed a file that defers a `RESTRICT` key with the pragma, which SQLite takes, as the tester of fixes found. Such a key is now
spared (`stop_release_that_defers_a_restrict_key_fails_to_reseed_its_parent`).
