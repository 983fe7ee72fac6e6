"""A leader that puts off giving a group back misses the gaps between one client's transactions, and then rolls one back.

docs/guarantees.md allows that after a minute, so this is a weak breach.
Cause: the leader only sampled whether it had unfinished work, and held back no new transaction.
With --control, the client pauses for half a second after each COMMIT.
"""

import sys
import time

from edge_kit import Stream
from harness import Failure, cluster, finish
from nodes import find, kill, leader, start, through

with cluster("--lakes", 1) as c:
    c.create("acme")
    c.rows("acme", "CREATE TABLE t(n)")
    time.sleep(4)
    usual = leader(c, "acme")
    other = through(c, find(c, "lake-1")[0])
    kill([usual])
    other.rows("acme", "SELECT 1")
    s = Stream(other, "acme")
    began: float = time.monotonic()
    for n in range(4):
        s.must("BEGIN IMMEDIATE")
        if n == 0:
            start(c, [usual])
        for sql in ["INSERT INTO t VALUES (1)"] * 100 + ["COMMIT"]:
            time.sleep(0.2)
            if isinstance(result := s.send(sql)[0], Failure):
                finish(
                    False, f"after {time.monotonic() - began:.0f} s, transaction {n} got {result}"
                )
        if "--control" in sys.argv:
            time.sleep(0.5)
    finish(True, "four transactions of 20 s committed")
