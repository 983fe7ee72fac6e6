"""A sound leader rolls back an open transaction, only to give its group back to the usual one."""

# The same happens in the first seconds of a cluster, if another member won the first election.
# Control: the usual leader stays away.

import sys
import time

from edge_kit import Stream
from harness import Failure, cluster, finish, until
from nodes import find, kill, leader, start, through

with cluster("--lakes", 1) as c:
    c.create("acme")
    c.rows("acme", "CREATE TABLE t(n)")
    time.sleep(4)  # for the group to reach its usual leader
    usual = leader(c, "acme")
    other = through(c, next(n for n in find(c, "edge") if n["name"] != usual["name"]))
    kill([usual])
    other.rows("acme", "SELECT 1")

    s = Stream(other, "acme")
    s.must("BEGIN", "INSERT INTO t VALUES (0)")
    if "--control" not in sys.argv:
        start(c, [usual])
    for step, sql in enumerate(["UPDATE t SET n = n + 1"] * 40 + ["COMMIT"]):
        time.sleep(0.2)
        (result,) = s.send(sql)
        if isinstance(result, Failure):
            finish(False, f"statement {step} got {result}")

    is_back = "--control" in sys.argv or until(
        lambda: other.manage("GET", "databases/acme").get("leader") == usual["name"], 30
    )
    finish(is_back, f"the transaction committed. The group then went back: {is_back}")
