"""A link that is cut during one group's large write stops another group's large writes for as long as it stays cut.

docs/guarantees.md: a group serves on the side of a partition that has two members. Here the leader, us-east-2, reaches both of
its followers, and no other write is under way. Yet its large write waits 40 s and gets UNAVAILABLE, "other large writes have the memory".

The cause: the cut leaves a follower with the first chunks of a write that has long been committed by the other two. `LogMemory::upkeep`
(crates/edge/src/log_memory.rs) keeps that whole write's promise for as long as any chunk of it is staged. The follower answers "no room",
and `Asking` (leader/asking.rs) waits for every member that answers. It takes two writes that together pass 3/8 of `edge.query_memory`.

The cut must fall within a write, so the script tries up to 15 times. With --control the link is cut between writes.
"""

import sys
import threading
import time

from harness import Failure, cluster, finish
from nodes import dev, find, leader, through

CONTROL = "--control" in sys.argv
LARGE = """INSERT INTO t SELECT randomblob(500000)
FROM (WITH RECURSIVE r(n) AS (SELECT 1 UNION ALL SELECT n + 1 FROM r WHERE n < 14) SELECT n FROM r)"""

with cluster("--lakes", 1, "--set", 'edge.query_memory = "64 MiB"') as first:
    c, led = through(first, find(first, "lake")[0]), {}
    time.sleep(5)
    for db in (f"d{n}" for n in range(200)):
        if len(led) == 3:
            break
        c.create(db)
        c.rows(db, "CREATE TABLE t(x)")
        led.setdefault(leader(c, db)["name"], db)

    def write(edge: str) -> str:
        try:
            c.rows(led[edge], LARGE, patience=0)
        except Failure as failure:
            return str(failure)
        c.rows(led[edge], "DELETE FROM t")
        return "ok"

    for attempt in range(3 if CONTROL else 15):
        writer = threading.Timer(attempt % 5 * 0.04, write, ["us-east-1"])
        writer.start()
        if CONTROL:
            writer.join()
            time.sleep(2)
        time.sleep(0.15)
        dev(c, "cut", "us-east-1", "us-east-3")
        writer.join()
        time.sleep(3)
        began, outcome = time.monotonic(), write("us-east-2")
        if "other large writes" in outcome:
            waited = time.monotonic() - began
            dev(c, "heal")
            time.sleep(4)
            finish(
                False,
                f"try {attempt + 1}: after {waited:.0f} s a lone write of 7 MB gets {outcome}. With the link mended: {write('us-east-2')}",
            )
        dev(c, "heal")
        time.sleep(3)
    finish(True, "the other group takes its large write each time")
