# What 0.1.0 and 0.2.0 did to upgrades and indexes

Found by the tester of operations and the tester of the manual's caveats. Both cases need 0.2.0's program.

## A replay gave another `last_insert_rowid()`

- **Case:** `wrong_update_changes_what_an_old_release_did`
- **Cause:** 0.3.0 kept DDL from changing that value, also in replays of versions that 0.2.0 had published and run.
- **Fix:** Such a replay leaves the counters to the connection again. A home still gives SQLite's values, and a restore
  compares its replay with the real upgrade.
- **Cost:** A cluster that ran both releases has given both answers, so one had to change. 0.2.0's is what its homes stored.
- **Test:** `versions/earlier.rs`.

## A damaged FTS4 index missed rows

- **Case:** `wrong_index_that_old_tidewater_damaged_misses_rows`
- **Cause:** Those releases stored NULL for a large segment's root, and SQLite reads that as an empty segment.
- **Fix:** It is now `SQLITE_CORRUPT` (`sqlite/c/damage.patch`), to searches and to merges, which would wipe the trace.
- **Cost:** Writes that merge such a segment fail too, until `db reindex`.
- **If 0.3.0 or earlier merged that segment,** the index is well formed and just lacks words. A home now checks each index
  once before it serves the database, as an upgrade to the version that it has. Only the leader runs that, and its result
  is a record, so members and the lake agree. A flag in the first page remembers it, and a load clears the flag, since its
  rows may be from the past. An index with its own text is rebuilt if it fails SQLite's check. Any other may rightly differ
  from its content, but never has fewer words than `_docsize` adds up to. If it does, it gets a segment with no root, so
  its searches fail. A sound index isn't written.
- **Failed attempt:** Counting words by language counted prefixes too, as `fts4aux` takes each tree for a language.
- **Cost:** One reading of each such index and its text, for which the database's requests wait, and one record. A repair that
  fails is logged as an error, and not tried again. The past keeps the index that the home had.
- **With both `content` and `matchinfo=fts3`,** nothing says what the index was given. It then has the very rows of a sound one from
  which the app left those words out. So once, in a database from 0.3.1 or earlier, such an index is put in doubt unless it matches a
  content table, and its searches are refused until it is rebuilt or someone sends `'trust'` (`engine/src/runner/doubts.rs`).
- **Where that mark is.** At first it was in the database's first page, which no copy gets, so a fork searched the damaged index. It is
  now a row of the index's `_stat` table, under an id that SQLite doesn't use, and travels with the other rows. A moment from before
  the update has no such row. `head` records when the update was, and a fork, a recovery or a restore of rows that were last written before
  then is examined as their home would be. A read of such a moment isn't, since it must answer what the home did then.
  Doubting every load was rejected: each restore and import would stop a sound partial index.
- **Tests:** `swallowed::an_index_that_has_lost_a_root_…`, `swallowed::one_that_has_lost_words_in_a_merge_…`,
  `earlier::an_index_whose_lost_root_was_merged_away_misses_no_row`, two tests there of sound indexes, and the edge's
  `examinations`. Also `an_index_with_neither_its_text_nor_its_sizes_misses_no_row_after_a_merge`.
- **The count's first form** broke a sound index with a `languageid` near 2^31, as the tester of the fixes found, since
  `fts4aux` takes 32 bits. Such an index is now treated as one with no sizes:
  `loss_check_breaks_a_sound_full_text_index`.
