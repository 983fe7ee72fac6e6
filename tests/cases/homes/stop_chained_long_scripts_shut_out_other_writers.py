"""A client whose scripts of over 64 KiB each commit and begin again keeps the lock, and other writers are refused."""

import time
from concurrent.futures import ThreadPoolExecutor

from edge_kit import Stream, attempt
from harness import cluster, finish

SCRIPT = f"COMMIT; BEGIN; INSERT INTO jobs VALUES (length('{'x' * 70_000}'))"

with cluster("--lakes", 1) as c, ThreadPoolExecutor() as pool:
    c.create("acme")
    c.rows("acme", "CREATE TABLE jobs(n)")
    time.sleep(3)  # for the leaders to settle
    stream = Stream(c, "acme")
    stream.must("BEGIN", "INSERT INTO jobs VALUES (1)")
    other = pool.submit(attempt, c, "acme", "INSERT INTO jobs VALUES (2)", 0)
    while not other.done():
        time.sleep(0.05)
        stream.post([{"type": "sequence", "sql": SCRIPT}])
    finish(other.result() == [], f"the other's write got {other.result()}")
