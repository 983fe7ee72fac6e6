# Zeros, infinities and NaN upset limits, min and comparisons

Found by the tester of the lake, and the review of 0.3.0. Cases:
`analysts/wrong_limit_keeps_other_rows_at_one_snapshot`, `grouped-min-of-infinity`, `grouped-min-with-a-nan`,
`computed-nan-is-greatest`.

**How it showed.** A `LIMIT` gave five answers at one snapshot. A group's `min` was a value that no row had.

**Cause.** DataFusion sorts doubles by their bits, but its limit compares both zeros as equal. Its grouped `min` starts
from the largest finite double, and can't compare NaN. Arithmetic gives NaN a sign.

**Fix.** Sorts, `min` and `max` work on an integer rank of the double, and arithmetic gives only one NaN
(`repeatable/reals.rs`).

**Data.** Nothing stored was wrong.

**Cost.** One more pass over each such column.

**Tests.** The cases.
