# A feed's consumer kept rows that the table had respelled, and lost one whose key had two spellings

- **Found by:** testers of 0.5.0, which were models.
- **How it showed:** Finalizing 0.5.0 or stating a unit changed how stored times read, and the feed took the old bound. Deleting `2027-01-05T00:00:00Z` dropped `2027-01-05` too.
- **Cause:** The feed compared only names and keys across versions, and converted keys like any column.
- **Fix:** `tables/respelled.rs` refuses a bound at which a column showed its values otherwise. `tables/twice_spelled.rs` refuses a replay if one of its keys has a second spelling among
  the changes or the live rows.
- **Not taken:** Refusing every replay by a key of times, which would stop all the consumers that have no such twins.
- **Wrong guess:** The first version also refused a plain retype from `TEXT`, because the column had held numbers since.
- **Cost:** A poll by such a key reads the keys of the databases that changed, unless it selects `as_written`.
- **Tests:** the three `wrong_feed_*` cases in `tests/cases/types`.
