# A cancelled statistic over a moving frame goes on computing

- **Found by:** the tester of the fixes of SQL across databases.
- **How it showed:** 30 s after `statement_timeout` had ended a `stddev` over a frame of 100,000 rows, the lake node still used a core.
- **Cause:** `repeatable/sorted.rs` sorts the whole frame for each row, so that it rounds the same way every time, and DataFusion computes a batch's windows without yielding.
- **Open:** No fix was tried. The accumulator has no way to learn that its query has ended, and a running total would round differently.
- **Test:** `stop_cancelled_statistic_over_a_frame_keeps_a_core_busy`, which is expected to fail.
