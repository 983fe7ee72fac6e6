# An upgrade's `DELETE` with triggers held memory for each row

- **Found by:** the review of 0.3.0
- **Cases:** `promise_release_that_fires_delete_triggers_outgrows_the_budget`
- **How it showed:** A release that deleted 25 million rows under a trigger raised its leader's peak by 1,185 MiB.
- **Cause:** With triggers or foreign keys, SQLite first gathers every rowid in a `RowSet`, at 24 bytes each, which never
  spills. An `OR` over several indexes does the same.
- **Fix:** In an upgrade, all but the first 65,536 go to a temporary table (`sqlite/src/rowids.rs`). That counts against the
  upgrade's share, and goes to the disk in a large one. Rows are met in the same order, so replays don't change.
- **Not taken:** A temporary table from the first row on would be opened for each parent of a cascade. A row for each rowid
  would still take 75 MB of the share in the case, so a row has the bits of 32.
- **Data that it reached:** None.
- **Cost:** A lookup and a write in that table for each row that spills.
- **Test:** The case, and `versions/rowids.rs`, which compares the order with SQLite's.
