"""A lake node starts while one region's clocks are fast and the other's voter is down."""

# `now()` then stays ahead after they are mended. In the control the clocks stay right.

import time
from contextlib import ExitStack

from admitted_kit import IS_CONTROL
from harness import finish
from nodes import find, kill, start
from ops_kit import JOBS, insert, regions
from record_kit import set_clock, wrong_clock

with regions(2, "--lakes", 1) as c, ExitStack() as stack:
    c.publish("field", 1, JOBS)
    c.manage("PUT", "databases/acme", {"region": "eu-west", "app": "field"})
    for node in find(c, "us-east"):
        stack.enter_context(wrong_clock(c, node, 0))
    kill(find(c, "eu-west-1", "lake"))
    set_clock(c.folder, 0 if IS_CONTROL else 3600)
    start(c, find(c, "lake"))
    insert(c, "acme", 1)
    time.sleep(4)
    set_clock(c.folder, 0)
    time.sleep(2)
    reply = c.manage("POST", "lake/query", {"app": "field", "sql": "SELECT to_unixtime(now())"})
    ahead = reply["rows"][0][0] - time.time()
    finish(ahead < 60, f"expected the present, but now() is {ahead:.0f} s ahead")
