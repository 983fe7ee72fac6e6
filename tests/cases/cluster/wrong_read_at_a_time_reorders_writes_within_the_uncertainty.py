"""Far from the catalog, a clock's small error can't be measured, and two writes change places."""

# Only holding each reply for a round trip between regions would keep their order. `status` gives the
# gap that does keep it. In the control the writes are that far apart, and the clock is further out.

import sys
import time
from contextlib import ExitStack

from harness import finish, now
from nodes import find, through
from record_kit import regions, wrong_clock

IS_CONTROL = "--control" in sys.argv
HOMES = {"orders": "eu-west", "shipments": "us-east"}
COUNTS = """SELECT count(*) FILTER (WHERE _db = 'orders'), count(*) FILTER (WHERE _db = 'shipments')
FROM t"""

with regions("200") as c, ExitStack() as stack:
    for node in find(c, "eu-west"):
        stack.enter_context(wrong_clock(c, node, 3600 if IS_CONTROL else 0.08))
    c.publish("app", 1, "CREATE TABLE t(n)")
    for db, region in HOMES.items():
        c.manage("PUT", f"databases/{db}", {"region": region, "app": "app"})
    gap = c.manage("GET", "status")["time_uncertainty_seconds"] if IS_CONTROL else 0
    near = {db: through(c, find(c, region)[0]) for db, region in HOMES.items()}
    moments = []
    for n in range(20):
        near["orders"].rows("orders", f"INSERT INTO t VALUES ({n})")
        time.sleep(gap)
        near["shipments"].rows("shipments", f"INSERT INTO t VALUES ({n})")
        moments.append(now())
    got = [c.lake("app", COUNTS, at)[0] for at in moments]
    wrong = [pair for pair in got if pair[0] < pair[1]]
    finish(not wrong, f"expected no shipment without its order, got {wrong[:3]}")
