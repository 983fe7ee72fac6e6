"""If the edges of the region with a minority of the catalog start with slow clocks, they date writes by them."""

# They can't tell that from fast clocks in the other region. With --control they are only 8 s slow.

from minority_clocks_kit import CONTROL, judge_now, slow_minority

with slow_minority(8 if CONTROL else 7200, from_their_start=True) as (c, _):
    judge_now(c)
