"""On SIGTERM a lake node hangs up on a running Postgres query, though it answers one over HTTP."""

# X1. The node waits up to 30 s for its HTTP requests, and for no Postgres connection
# (docs/operations.md, "Stopping and upgrading"). The query takes 3 to 8 s. An error that gives
# the cause passes. With --control the query goes over HTTP.

import signal
import time
from concurrent.futures import ThreadPoolExecutor

from admitted_kit import IS_CONTROL
from guards_kit import Postgres
from harness import Failure, cluster, finish
from lake_kit import counting
from nodes import find, send_signal, through

PAIRS = "SELECT count(*) FROM jobs a, jobs b WHERE a.id <= {} AND a.id * b.id % 7 = 3"

with cluster("--auth", "--lakes", 1) as c, ThreadPoolExecutor() as pool:
    c.publish("field", 1, "CREATE TABLE jobs(id INTEGER PRIMARY KEY);")
    c.create("acme", "field")
    c.rows("acme", counting(150_000) + "INSERT INTO jobs SELECT i FROM n")
    c.lake("field", PAIRS.format(1))
    began = time.monotonic()
    c.lake("field", PAIRS.format(2000))
    sql = PAIRS.format(int(2000 * 8 / (time.monotonic() - began)))
    [node], client = find(c, "lake"), Postgres(c, "field", c.token or "")

    def count() -> object:
        try:
            return through(c, node).lake("field", sql) if IS_CONTROL else client.query(sql)
        except Failure as failure:
            return failure

    answer = pool.submit(count)
    time.sleep(0.3)
    send_signal([node], signal.SIGTERM)
    got = answer.result()
    is_dropped = isinstance(got, Failure) and got.status == 0
    finish(not is_dropped, f"expected a count, or an error that says why, got {got}")
