"""The reply to `COMMIT; BEGIN` has another client's record in Tidewater-Position, not its own write's.

Promise: apps.md, "The `Tidewater-Position` header of a write's reply gives its record's number".
A request that is sent in halves has two positions, and another writer may come between them.
With --control, the COMMIT has a request of its own.
"""

import json
import sys
import time
import urllib.request
from concurrent.futures import ThreadPoolExecutor

from edge_kit import Stream, execute
from harness import DIRECT, cluster, finish

CHAIN: list[str] = ["COMMIT"] if "--control" in sys.argv else ["COMMIT", "BEGIN IMMEDIATE"]

with cluster("--lakes", 1) as c, ThreadPoolExecutor() as pool:
    c.create("acme")
    c.rows("acme", "CREATE TABLE jobs(note)")
    time.sleep(3)
    s = Stream(c, "acme")
    s.must("BEGIN IMMEDIATE", "INSERT INTO jobs VALUES ('mine')")
    other = pool.submit(c.rows, "acme", "DELETE FROM jobs")
    time.sleep(0.5)
    body: bytes = json.dumps({"baton": s.baton, "requests": [*map(execute, CHAIN)]}).encode()
    with DIRECT.open(urllib.request.Request(s.url, body)) as reply:
        lsn: str = reply.headers["Tidewater-Position"].split(".")[1]
        s.baton = json.load(reply)["baton"]
    s.post([{"type": "close"}])
    other.result()
    rows = c.rows(f"acme/at/r{lsn}", "SELECT * FROM jobs")
    finish(
        rows == [["mine"]], f"the commit's reply names record {lsn}, after which jobs has {rows}"
    )
