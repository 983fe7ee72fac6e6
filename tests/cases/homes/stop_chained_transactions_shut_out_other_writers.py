"""A client that commits and begins in one request keeps the lock for good, and other writers are refused.

One client sends `COMMIT; BEGIN; INSERT` every 50 ms, so each of its transactions is short. Another
client's single INSERT never gets a turn: it waits 10 s and gets UNAVAILABLE, again and again, for longer
than the 60 s for which any transaction may last.

Promises: L10, by which a transaction holds a database for at most 60 s, and R2 as the other client sees
it. SQLite on a file is not fair either, so this is a weak breach.

Cause: `resume_locked` in crates/edge/src/home/transactions.rs restarts the transaction's clock when
`has_begun_anew`, but the lock is not offered to the queue in between.

With --control, each COMMIT has a request of its own.
"""

import sys
import time
from concurrent.futures import ThreadPoolExecutor

from edge_kit import Stream, attempt
from harness import cluster, finish

NEXT = ["BEGIN", "INSERT INTO jobs VALUES (1)"]
REQUESTS = [["COMMIT"], NEXT] if "--control" in sys.argv else [["COMMIT", *NEXT]]

with cluster("--lakes", 1) as c, ThreadPoolExecutor() as pool:
    c.create("acme")
    c.rows("acme", "CREATE TABLE jobs(n)")
    time.sleep(3)  # for the leaders to settle
    stream, commits, began = Stream(c, "acme"), 0, time.monotonic()
    stream.must(*NEXT)
    other = pool.submit(attempt, c, "acme", "INSERT INTO jobs VALUES (2)", 65)
    while not other.done():
        time.sleep(0.05)
        for request in REQUESTS:
            stream.must(*request)
        commits += 1
    finish(
        other.result() == [],
        f"after {time.monotonic() - began:.0f} s and {commits} commits of the first client, "
        f"the other's write got {other.result()}",
    )
