"""A slow read keeps a stopping edge leading, so it starts another database's write that it can't finish.

Promise: X1 and X2. A clean stop fails no write, and leaves no outcome unknown.

Cause: since 9b2d30a6, `Edge::hand_over` (edge/src/shell/mod.rs) keeps all of an edge's groups for up
to 22 s while any slow request runs, even a read. Meanwhile the groups start new slow writes as usual,
though the node's deadline has not moved. At 0.4.0 the next leader has the group by then, and runs
the write. The write here takes about 20 s, and is sent through another edge 20 s after SIGTERM.
With --control, there is no slow read.
"""

import signal
import time
from concurrent.futures import ThreadPoolExecutor

from edge_kit import attempt, beside, numbers
from harness import cluster, finish
from homes_kit import IS_CONTROL
from nodes import find, leader, send_signal, through

SAMPLE = 40_000_000

with cluster("--lakes", 1) as c, ThreadPoolExecutor() as pool:
    c.create("acme")
    c.rows("acme", "CREATE TABLE totals (n)")
    neighbour, home = beside(c, "acme"), leader(c, "acme")
    other = through(c, next(edge for edge in find(c, "edge") if edge["name"] != home["name"]))
    start = time.monotonic()
    c.rows("acme", f"SELECT count(*) FROM {numbers(SAMPLE)}")
    report = f"SELECT count(*) FROM {numbers(int(SAMPLE * 20 / (time.monotonic() - start)))}"
    if not IS_CONTROL:
        pool.submit(attempt, other, neighbour, f"SELECT count(*) FROM {numbers(10**10)}", 0)
    time.sleep(1)
    send_signal([home], signal.SIGTERM)
    time.sleep(20)
    start = time.monotonic()
    outcome = attempt(other, "acme", f"INSERT INTO totals {report}", patience=0)
    seconds = time.monotonic() - start
    count = other.rows("acme", "SELECT count(*) FROM totals")[0][0]

finish(outcome == [], f"after {seconds:.0f} s the write got {outcome}, and made {count} rows")
