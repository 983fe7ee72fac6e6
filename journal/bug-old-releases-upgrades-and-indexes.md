# What 0.1.0 and 0.2.0 did to upgrades and indexes

Found by the tester of operations and the tester of the manual's caveats. Both cases need 0.2.0's program.

## A replay gave another `last_insert_rowid()`

- **Case:** `wrong_upgrade_changes_what_an_old_release_did`
- **Cause:** 0.3.0 kept DDL from changing that value, also in replays of versions that 0.2.0 had published and run.
- **Fix:** Such a replay leaves the counters to the connection again. A home still gives SQLite's values, and a restore
  compares its replay with the real upgrade.
- **Cost:** A cluster that ran both releases has given both answers, so one had to change. 0.2.0's is what its homes stored.
- **Test:** `versions/earlier.rs`.

## A damaged FTS4 index missed rows (partly open)

- **Case:** `wrong_index_that_old_release_damaged_misses_rows`
- **Cause:** Those releases stored NULL for a large segment's root, and SQLite reads that as an empty segment.
- **Fix:** It is now `SQLITE_CORRUPT` (`sqlite/c/damage.patch`), to searches and to merges, which would wipe the trace.
- **Cost:** Writes that merge such a segment fail too, until `db reindex`.
- **Still open:** If 0.3.0 or earlier has merged that segment, the index is well formed and just lacks words. Only
  tokenizing all of its text again shows that, as `db reindex` does, and no search can wait for it. With a `content`
  table, even that can't tell damage from rows that the app left out.
- **Tests:** `swallowed::an_index_that_has_lost_a_root_…`, and `an_index_whose_lost_root_was_merged_away_misses_no_row`,
  which is expected to fail.
