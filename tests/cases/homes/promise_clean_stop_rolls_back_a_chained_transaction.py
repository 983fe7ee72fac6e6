"""A clean stop rolls back a transaction of 50 ms, if it began in the request that committed the last one.

One client keeps a session, and sends `COMMIT; BEGIN; INSERT` as one request every 50 ms. Its home's
leader is told by `/ready?stop` that it may stop, and gets SIGTERM. Five seconds later the client's
newest transaction is rolled back, and its COMMIT gets CONFLICT. Nothing that was confirmed is lost.

Promise: X2, a clean stop "fails no write", whose limit is "a transaction that outlasts 5 s".
docs/operations.md: "new interactive transactions wait for the next leader".

Cause: `run_inline` in crates/edge/src/home/sql.rs holds back a new transaction by
`is_winding_down`. `resume_locked` and `resume_snapshot` in home/transactions.rs let a request begin
anew, so the handover never finds the group idle, and `LAST_WIND_DOWN` cuts off whichever is open.

With --control, each COMMIT has a request of its own.
"""

import signal
import sys
import time

from edge_kit import Stream
from harness import Failure, Json, call, cluster, finish, until
from nodes import find, has_exited, leader, send_signal, through

NEXT = ["BEGIN", "INSERT INTO jobs VALUES (1)"]
REQUESTS = [["COMMIT"], NEXT] if "--control" in sys.argv else [["COMMIT", *NEXT]]


def may_stop(edge: Json) -> bool:
    try:
        call("GET", f"{edge['url']}/ready?stop", None, None)
    except Failure:
        return False
    return True


with cluster("--lakes", 1) as c:
    c.create("acme")
    c.rows("acme", "CREATE TABLE jobs(n)")
    time.sleep(3)  # for the leaders to settle
    home = leader(c, "acme")
    other = next(edge for edge in find(c, "edge") if edge["name"] != home["name"])
    assert until(lambda: may_stop(home), 60)
    stream = Stream(through(c, other), "acme")
    stream.must(*NEXT)
    send_signal([home], signal.SIGTERM)
    signalled = began = time.monotonic()
    while not has_exited(home) and time.monotonic() < signalled + 40:
        time.sleep(0.05)
        for request in REQUESTS:
            sent = time.monotonic()
            if failures := [it for it in stream.send(*request) if isinstance(it, Failure)]:
                finish(
                    False,
                    f"{sent - signalled:.1f} s after SIGTERM, a transaction that had been open for "
                    f"{sent - began:.2f} s got {failures[0]}",
                )
        began = time.monotonic()
    finish(has_exited(home), "no write failed while the leader stopped")
