# A cancelled statistic over a moving frame goes on computing

- **Found by:** the tester of the fixes of SQL across databases.
- **How it showed:** 30 s after `statement_timeout` had ended a `stddev` over a frame of 100,000 rows, the lake node still used a core.
- **Cause:** `repeatable/sorted.rs` sorts the whole frame for each row, so that it rounds the same way every time, and DataFusion computes a batch's windows without yielding.
- **Fix:** The token by which planning is given up now covers the query's run too, and DataFusion's hook for its tasks hands it down to them. The accumulator asks it
  before each sort. A worker on another node has no such token, so a query with such a window is not spread.
- **Not taken:** A running total, which would round differently.
- **Cost:** Those queries use one lake node. Not measured.
- **Test:** `stop_cancelled_statistic_over_a_frame_keeps_a_core_busy`.
