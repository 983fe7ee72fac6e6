"""The only region's clocks are fast for a while, and the lake erases what it must keep."""

# The lake node's own clock is right. In the control, all are.

import time
from contextlib import ExitStack

from admitted_kit import IS_CONTROL
from harness import cluster, finish, now, until
from nodes import find
from ops_kit import JOBS, ids, insert
from record_kit import set_clock, wrong_clock

with cluster("--retention", "1h", "--lakes", 1) as c, ExitStack() as stack:
    c.publish("field", 1, JOBS)
    c.create("acme", "field")
    insert(c, "acme", 1)
    past = f"acme/at/{now()}"
    for node in find(c, "edge"):
        stack.enter_context(wrong_clock(c, node, 0))
    set_clock(c.folder, 0 if IS_CONTROL else 7200)
    time.sleep(3)
    insert(c, "acme", 2)
    until(lambda: ids(c, past) != [1], 15)
    set_clock(c.folder, 0)
    time.sleep(2)
    got = ids(c, past)
    finish(got == [1], f"expected [1] a minute ago, got {got}")
