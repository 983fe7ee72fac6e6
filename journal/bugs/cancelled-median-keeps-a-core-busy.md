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
- **Missed at first:** Another tester found that a running `avg(DISTINCT n)` went on to the end of its batch. It is planned as a `DISTINCT` sum of decimals, which
  has DataFusion's own accumulator. Such sums now ask too, and run on one node. The first guess, that the cancel was read late, was wrong: it was answered within
  a millisecond. The test is `stop_cancelled_running_average_of_distinct_values_keeps_a_core_busy`.
  Without the fix, it fails in only about half of its runs, for a reason that wasn't found.
