# A cancelled `median` over a moving frame goes on computing

- **Found by:** an independent tester, which was a model.
- **How it showed:** After a `median` over a frame of up to 200,000 rows was cancelled, the lake node went on using a core.
- **Cause, from reading:** [The fix for other statistics](cancelled-statistic-keeps-a-core-busy.md) checks for a cancel in
  the accumulator of `repeatable/sorted.rs`, and `median` has DataFusion's own.
- **Fix:** A moving `median` and a window's lists ask before each row whether the query is still wanted. Timing the other window functions over 80,000 rows
  found one more that takes quadratic time, `lead … IGNORE NULLS` over a run of NULLs. Each function with `IGNORE NULLS` asks too.
- **Not chosen:** The accumulator of the other statistics, which would sort the frame for each row.
- **Cost:** A moving `median` runs on one lake node.
- **Tests:** `stop_cancelled_median_over_a_frame_keeps_a_core_busy`. It needs a free core to fail,
  so CI doesn't run it.
