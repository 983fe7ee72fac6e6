# A reseed's record misled the feed and later columns

- **Found by:** the review of 0.3.0.
- **How it showed:** A key's insert came before its delete in the feed. A column added after a reseed showed a lost
  column's values in the lake.
- **Cases:** `wrong_feed_drops_live_row_after_reseed`, `wrong_reseed_revives_values_of_dropped_column`.
- **Cause:** Changes were numbered in order of rowid. Rows were compared only in the home's columns, and the home
  gives out a lost column's id again.
- **Fix:** A reseed's inserts are numbered after all its deletes. A row with a column past the home's last is written
  afresh.
- **Data that it reached:** Stored records keep their order: load a consumer afresh. A row shows the lost value until
  it is next written.
- **Cost:** None.
- **Tests:** The two cases.

Live rows that this left different in the lake are now [found and mended](../verifying-the-lake.md).
