"""If two homes' clocks differ, a read at a time can have a later write and lack an earlier one."""

# Nothing passes between the two groups but the client, so both must go by the cluster's time. In the
# control the clocks agree.

import sys
from contextlib import ExitStack

from harness import finish, now
from nodes import find
from record_kit import regions, wrong_clock

AHEAD_SECONDS = 0 if "--control" in sys.argv else 0.45
COUNTS = """SELECT count(*) FILTER (WHERE _db = 'orders'), count(*) FILTER (WHERE _db = 'shipments')
FROM t"""

with regions("0") as c, ExitStack() as stack:
    for node in find(c, "eu-west"):
        stack.enter_context(wrong_clock(c, node, AHEAD_SECONDS))
    c.publish("app", 1, "CREATE TABLE t(n)")
    for db, region in [("orders", "eu-west"), ("shipments", "us-east")]:
        c.manage("PUT", f"databases/{db}", {"region": region, "app": "app"})
    moments = []
    for n in range(50):
        c.rows("orders", f"INSERT INTO t VALUES ({n})")
        c.rows("shipments", f"INSERT INTO t VALUES ({n})")
        moments.append(now())
    got = [c.lake("app", COUNTS, at)[0] for at in moments]
    wrong = [pair for pair in got if pair[0] < pair[1]]
    finish(not wrong, f"expected no shipment without its order, got {wrong[:3]}")
