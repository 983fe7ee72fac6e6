"""After all of a region's clocks were a day fast, a read at the present lacks its writes."""

# They are fast when its nodes start, and again while they run. In the control they stay right.

import sys
import time
from contextlib import ExitStack

from harness import finish, now
from nodes import find
from record_kit import regions, set_clock, wrong_clock

AHEAD_SECONDS = 0 if "--control" in sys.argv else 86_400
COUNT = "SELECT count(*), max(at) <= unixepoch() + 1 FROM t"

with regions("40") as c, ExitStack() as stack:
    c.manage("PUT", "databases/acme", {"region": "eu-west"})
    c.rows("acme", "CREATE TABLE t(n PRIMARY KEY, at)")
    for node in find(c, "eu-west"):
        stack.enter_context(wrong_clock(c, node, AHEAD_SECONDS))
    for n, seconds in enumerate([AHEAD_SECONDS, 0, AHEAD_SECONDS, 0]):
        set_clock(c.folder, seconds)
        time.sleep(1.5)
        c.rows("acme", f"REPLACE INTO t VALUES ({n}, unixepoch())")
    got = c.rows(f"acme/at/{now()}", COUNT)
    finish(got == [[4, 1]], f"expected 4 rows, none dated ahead, got {got}")
