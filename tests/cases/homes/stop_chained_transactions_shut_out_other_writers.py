"""A client that commits and begins in one request keeps the lock for good, and other writers are refused.

One client sends `COMMIT; BEGIN; INSERT` every 50 ms, so each of its transactions is short. Another
client's single INSERT never gets a turn: it waits 10 s and gets UNAVAILABLE, again and again, for longer
than the 60 s for which any transaction may last.

Promises: L10, by which a transaction holds a database for at most 60 s, and R2 as the other client sees
it. SQLite on a file is not fair either, so this is a weak breach.

Cause: the lock was not offered to the queue between the two transactions. Now the first client's new
transaction is rolled back once the other has waited 5 s. Each commit that it was told of must be kept.

With --control, each COMMIT has a request of its own.
"""

import sys
import time
from concurrent.futures import ThreadPoolExecutor

from edge_kit import Stream, attempt, loses_its_turn
from harness import cluster, finish

NEXT = ["BEGIN", "INSERT INTO jobs VALUES (1)"]
REQUESTS = [["COMMIT"], NEXT] if "--control" in sys.argv else [["COMMIT", *NEXT]]

with cluster("--lakes", 1) as c, ThreadPoolExecutor() as pool:
    c.create("acme")
    c.rows("acme", "CREATE TABLE jobs(n)")
    time.sleep(3)  # for the leaders to settle
    stream, commits, began = Stream(c, "acme"), 0, time.monotonic()
    stream.must(*NEXT)
    other = pool.submit(attempt, c, "acme", "INSERT INTO jobs VALUES (2)", 0)
    while not other.done():
        time.sleep(0.05)
        results = [it for request in REQUESTS for it in stream.send(*request)]
        commits += not loses_its_turn(stream, results, *NEXT)
    stream.post([{"type": "close"}])
    assert c.rows("acme", "SELECT count(*) FROM jobs WHERE n = 1") == [[commits]]
    finish(
        other.result() == [],
        f"after {time.monotonic() - began:.0f} s and {commits} commits of the first client, "
        f"the other's write got {other.result()}",
    )
