"""A keyed write is applied twice if it is repeated just after a minority region's slow clocks were mended."""

# A key that is dated by clocks which are over a day slow has expired when it is stored.
# With --control they are two hours slow.

import time

from harness import finish
from minority_clocks_kit import CONTROL, INSERT, slow_minority
from nodes import find
from record_kit import once, set_clock

with slow_minority(7200 if CONTROL else 2 * 86400) as (c, region):
    c.rows("acme", "SELECT 1")
    edge = find(c, region)[0]
    first = once(edge, "acme", INSERT, "payment-1")
    set_clock(c.folder, 0)
    time.sleep(5)
    c.rows("acme", "SELECT 1")
    second = once(edge, "acme", INSERT, "payment-1")
    [[count]] = c.rows("acme", "SELECT count(*) FROM t")
    finish(
        count == 1, f"a write got {first}, its repeat got {second}, and the table has {count} rows"
    )
