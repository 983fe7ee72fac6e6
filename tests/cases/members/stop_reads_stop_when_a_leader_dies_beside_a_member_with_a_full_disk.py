"""While one member's disk is full, its groups take writes without it, and one crash then stops their reads too.

docs/operations.md says: "Two disks of a group are full, or one is and another member is down: writes get
BUFFER_FULL, and reads go on". That held before the fixes, as the full member never fell behind. Now leaders send it
nothing (`goes_without`, crates/replication/src/group/leader.rs). When the leader dies, the third member is elected, but can't
commit its first entry until the full one has stored the whole backlog, for which it has no room. So the group serves nothing.
Mounting the small file system needs root. With `--control` nothing is written while the disk is full.
"""

import sys
import time
from contextlib import suppress

from harness import Failure, cluster, finish
from nodes import find, is_running, kill, leader, through
from stress_kit import fill_disk, small_disk

with cluster("--lakes", 1) as first:
    c, [edge] = through(first, find(first, "lake")[0]), find(first, "us-east-2")
    with small_disk(c, [edge], 200):
        time.sleep(3)
        c.create("shop")
        c.rows("shop", "CREATE TABLE t(n)")
        fill_disk(edge)
        time.sleep(8)
        for _ in range(0 if "--control" in sys.argv else 80):
            with suppress(Failure):
                c.rows("shop", "INSERT INTO t VALUES (randomblob(500000))", patience=0)
        before, victim = c.rows("shop", "SELECT count(*) FROM t"), leader(c, "shop")
        if victim["name"] == edge["name"]:  # as before the fixes
            [victim] = find(c, "us-east-1")
        kill([victim])
        try:
            after = c.rows("shop", "SELECT count(*) FROM t", patience=45)
        except Failure as failure:
            state = "runs" if is_running(find(c, edge["name"])[0]) else "has stopped"
            finish(
                False,
                f"45 s after {victim['name']} died, a read gets {failure}. The full edge {state}",
            )
        finish(after == before, f"reads go on: {before} rows before and {after} after")
