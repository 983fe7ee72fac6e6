# Valid queries failed with DataFusion's own errors, or with PAST_RETENTION

Found by the tester of the manual's caveats, the tester of the lake, and the review of 0.3.0. Cases:
`analysts/stop_window_over_a_comparison_cannot_be_planned`, `grouped-distinct-bit-xor`,
`analysts/promise_retained_snapshots_in_a_list_are_refused`.

**How it showed.** A window by `coalesce(hours, 0) > 8`, a grouped `bit_xor(DISTINCT)` and `_snapshot IN (…)` were
refused.

**Cause.** DataFusion doesn't see that rows sorted by some expressions are sorted by them, and has no grouped state for
that aggregate. Only a plain comparison counted as a bound on history.

**Fix.** A window's keys are computed beneath it. The aggregate gathers its values. Bounds are found in lists, `AND`,
`OR`, and numerics.

**Data.** Nothing stored was wrong.

**Cost.** None.

**Tests.** The cases.

`string_agg` over a frame whose start moves was refused in the same way, and has an accumulator of its own
(`string_agg_follows_a_frame_that_moves`).
