"""A slow write commits, though its version was withdrawn while it ran.

Promise: V1. It rests on timing, and is skipped if the write ends before the withdrawal has returned.

Cause: `Home::check_commit` in crates/edge/src/home/commit.rs looked only for a retirement.
"""

import sys
import time
from concurrent.futures import ThreadPoolExecutor

from edge_kit import attempt, lasting
from harness import SKIPPED, cluster, finish

with cluster("--lakes", 1) as c, ThreadPoolExecutor() as pool:
    c.publish("shop", 1, "CREATE TABLE totals (n)")
    c.create("acme", "shop")
    release = {"sql": "ALTER TABLE totals ADD COLUMN m", "stage": {"databases": ["acme"]}}
    c.manage("PUT", "apps/shop/versions/2", release)
    sql = f"INSERT INTO totals (m) {lasting(c, 'acme/schema/2', 6)}"
    write = pool.submit(attempt, c, "acme/schema/2", sql, 0)
    time.sleep(1)
    c.manage("POST", "apps/shop/rollout", {"withdraw": True})
    if write.done():
        sys.exit(SKIPPED)
    told, rows = write.result(), c.rows("acme", "SELECT count(*) FROM totals")

finish(rows == [[0]] and told != [], f"the write got {told}, and left {rows} rows")
