"""An edge that was down while a large database was rewritten never catches up, though that has not grown.

All three edges have the same disk, of 2.3 times the database's size, and the other two go on taking
writes. The third fills its disk with a copy, drops the copy, and begins again every 16 s. So the
group stays one failure from a stop, while `status` says to wait for the edge to catch up.

Promises: "Nodes come back from any failure below without help" (docs/guarantees.md), and CU1. The
manual asks for 1.8 times the databases' size, plus the buffer and 1.5 GB. This case is too small to
have those fixed parts. With them, the same holds once one group has some 10 GB, a full share of
garbage, and most of its edge's data.

Cause: `Draft` in crates/edge/src/copy/draft.rs builds the copy beside the old replica, and frees no
replaced page until the swap. When the disk is full, `Group::write_copy` in receiver.rs drops the
draft, and the next attempt does the same.

With --control, the same number of updates go to a tenth of the rows. The edge needs a copy then too.
"""

import json
import sys

from edge_kit import attempt, numbers
from harness import Cluster, cluster, finish, until
from nodes import find, kill, start
from stress_kit import small_disk

BATCH, BATCHES = 2000, 80


def write(c: Cluster, sql: str) -> None:
    assert until(lambda: attempt(c, "acme", sql) == [], 30), sql


def is_behind(c: Cluster) -> bool:
    """Small disks are a problem to `status` by themselves."""
    problems = c.manage("GET", "status")["problems"]
    return any("of disk left" not in json.dumps(problem) for problem in problems)


flags = ["--page-cache", "4MiB", "--buffer", "32MiB", "--lakes", 1, "--edge-threads", 2]
with cluster(*flags) as c, small_disk(c, find(c, "edge"), 370):
    c.create("acme")
    write(c, "CREATE TABLE notes (id INTEGER PRIMARY KEY, body TEXT)")
    for _ in range(BATCHES):
        write(c, f"INSERT INTO notes (body) SELECT printf('%.900c', '-') FROM {numbers(BATCH)}")

    away = find(c, "us-east-3")
    kill(away)
    for turn in range(BATCHES):
        batch = turn % (BATCHES // 10) if "--control" in sys.argv else turn
        body = f"printf('%.900c', char({ord('A') + turn % 50}))"
        write(
            c,
            f"UPDATE notes SET body = {body} WHERE id > {batch * BATCH} AND id <= {(batch + 1) * BATCH}",
        )
    start(c, away)

    has_caught_up = until(lambda: not is_behind(c), 55)
    write(c, "INSERT INTO notes (body) VALUES ('the others have room')")
    dropped = (c.folder / "logs" / "us-east-3.log").read_text().count("a copy was dropped")

finish(
    has_caught_up,
    "the edge has caught up"
    if has_caught_up
    else f"it is still behind, and dropped {dropped} copies",
)
