# Analysts get a paused database's virtual column by the new formula

- **Found by:** an independent tester, which was a model
- **How it shows:** A pause keeps a version that had no stage from a database. Its home gives 119, and analysts get 121.
- **Cause:** The lake takes a version with no stage for released, and keeps no record of pauses.
- **Open:** No fix has been built. One needs the lake to record when each pause began and ended, and each failed upgrade.
- **Not chosen:** Going by each database's logged version would mend this, but give the old formula for every idle database, whose home would
  answer by the new one. Values would also change later, with nothing in the feed.
- **Test:** `wrong_analysts_compute_a_paused_databases_column_by_the_new_formula`, which is expected to fail.
