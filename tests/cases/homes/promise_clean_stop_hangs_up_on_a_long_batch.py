"""A clean stop of the edge that forwards a long batch hangs up on it, so its write's outcome is unknown.

A request may run for 60 s. This one has statements of under a second each for about 50 s, and then
one insert. It is sent through an edge that doesn't lead, which gets SIGTERM once `/ready?stop` has
allowed that. The edge exits after about 33 s, and closes the connection with no reply.

Promises: X1, that a node answers what it has received and leaves no outcome unknown, and X2.

Cause: `Running::stop` in crates/tidewater/src/stop.rs waits for `notice + STATEMENT_TIME`, which is
32 s, and then exits without cancelling or answering the requests that are left. Any definite reply
passes, also a refusal.

With --control, the edge is not stopped. On a busy machine that batch gets `TOO_LARGE`, which is definite.
"""

import json
import os
import signal
import sys
import time
import timeit
from http.client import HTTPException

import nodes
from harness import DIRECT, cluster, finish, until

COUNT = "WITH RECURSIVE c(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM c WHERE i < 500000) SELECT count(*) FROM c"


def batch(counts: int, last: str) -> dict:
    steps = [{"stmt": {"sql": sql}} for sql in [*[COUNT] * counts, last]]
    steps[-1]["condition"] = {"type": "ok", "step": counts - 1}
    return {"batch": {"steps": steps}}


def may_stop(node: dict) -> bool:
    try:
        return DIRECT.open(node["url"] + "/ready?stop").status == 200
    except OSError:
        return False


with cluster("--lakes", 1) as c:
    c.create("acme")
    c.rows("acme", "CREATE TABLE reports(id INTEGER PRIMARY KEY)")
    door = next(it for it in nodes.find(c, "edge") if it != nodes.leader(c, "acme"))
    counts = int(50 / min(timeit.repeat(lambda: c.rows("acme", COUNT), number=1, repeat=20)))
    began = time.monotonic()
    link = nodes.send(
        door, "/db/acme/v1/batch", batch(counts, "INSERT INTO reports VALUES (1)"), 100
    )
    time.sleep(0.5)
    assert until(lambda: may_stop(door), 5), "the edge may not stop"
    if "--control" not in sys.argv:
        nodes.send_signal([door], signal.SIGTERM)
    try:
        reply = json.loads(link.getresponse().read())
        errors = (
            [it for it in reply["result"]["step_errors"] if it] if "result" in reply else [reply]
        )
        outcome = errors[0]["code"] if errors else "success"
        assert outcome != "UNAVAILABLE" or "is stopping" in errors[0]["message"], errors
    except (OSError, HTTPException):
        outcome = "no reply"
    took = time.monotonic() - began
    assert took > 31 or "--control" in sys.argv, f"the batch took only {took:.0f} s: run this again"
    other = next(it for it in nodes.find(c, "edge") if it["name"] != door["name"])
    rows = nodes.through(c, other).rows("acme", "SELECT * FROM reports")

finish(
    outcome not in ("no reply", "OUTCOME_UNKNOWN"),
    f"the batch got {outcome} after {took:.0f} s, and the table has {rows} (load {os.getloadavg()[0]:.0f})",
)
