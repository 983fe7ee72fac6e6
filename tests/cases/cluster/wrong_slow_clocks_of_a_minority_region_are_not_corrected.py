"""If the clocks of the region with a minority of the catalog jump back, its edges date writes by them."""

# With --control they are only 8 s slow.

from minority_clocks_kit import CONTROL, judge_now, slow_minority

with slow_minority(8 if CONTROL else 7200) as (c, _):
    judge_now(c)
