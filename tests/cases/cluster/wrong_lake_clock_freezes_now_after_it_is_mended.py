"""A lake node's clock is 14 minutes fast for 3 s. Afterwards `now()` stays 14 minutes ahead."""

# A snapshot's time never falls, so the committer must go by the cluster's time.
# In the control the clock stays right.

import sys
import time

from harness import cluster, finish
from nodes import find, status
from record_kit import set_clock, wrong_clock

AHEAD = 0 if "--control" in sys.argv else 840
RECENT = "SELECT count(*) FROM t WHERE at > to_unixtime(now()) - 300"

with cluster("--lakes", 1) as c:
    c.publish("app", 1, "CREATE TABLE t(at INTEGER)")
    c.create("acme", "app")
    with wrong_clock(c, find(c, "lake-1")[0], 0):
        c.lake("app", "SELECT count(*) FROM t")
        set_clock(c.folder, AHEAD)
        c.rows("acme", "INSERT INTO t VALUES (unixepoch())")
        time.sleep(3)
        set_clock(c.folder, 0)
        time.sleep(10)
        c.rows("acme", "INSERT INTO t VALUES (unixepoch())")
        c.lake("app", "SELECT count(*) FROM t")
        time.sleep(3)
        newest = [
            c.manage("POST", "lake/query", {"app": "app", "sql": sql})["rows"][0][0]
            for sql in (RECENT, "SELECT to_unixtime(now())")
        ]
        told = f"now() is {newest[1] - time.time():+.0f} s out, and status says {status(c)}"
        finish(newest[0] == 2, f"expected 2 rows in the last 5 minutes, got {newest[0]}; {told}")
