# A cancelled `median` over a moving frame goes on computing

- **Found by:** an independent tester, which was a model.
- **How it showed:** After a `median` over a frame of up to 200,000 rows was cancelled, the lake node went on using a core.
- **Cause, from reading:** [The fix for other statistics](cancelled-statistic-keeps-a-core-busy.md) checks for a cancel in
  the accumulator of `repeatable/sorted.rs`, and `median` has DataFusion's own.
- **Still open.** No fix has been tried. `exact` in `repeatable/windows.rs` could wrap it in that accumulator, at the cost
  of a sort for each row.
- **Tests:** `stop_cancelled_median_over_a_frame_keeps_a_core_busy`, which is marked to fail. It needs a free core to fail,
  so CI doesn't run it.
