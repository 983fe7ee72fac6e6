"""If the second half of a chained batch gets no turn, a BEGIN that depends on `is_autocommit` is skipped with no error.

The reply says that COMMIT succeeded, that `is_autocommit` was false after it, and that nothing failed.
Promise: P1. A request that is sent in halves must not judge conditions in a lost transaction.
With --control, BEGIN depends on the COMMIT's success.
"""

import sys
import time
from concurrent.futures import ThreadPoolExecutor

from edge_kit import Stream
from harness import Json, cluster, finish

WHEN: Json = {"type": "ok", "step": 0} if "--control" in sys.argv else {"type": "is_autocommit"}
STEPS: list[Json] = [
    {"stmt": {"sql": "COMMIT"}},
    {"stmt": {"sql": "BEGIN IMMEDIATE"}, "condition": WHEN},
    {"stmt": {"sql": "INSERT INTO t VALUES (2)"}, "condition": {"type": "ok", "step": 1}},
]

with cluster("--lakes", 1) as c, ThreadPoolExecutor() as pool:
    c.create("acme")
    c.rows("acme", "CREATE TABLE t(n)")
    time.sleep(3)
    first, second = Stream(c, "acme"), Stream(c, "acme")
    first.must("BEGIN", "INSERT INTO t VALUES (1)")
    begun = pool.submit(second.send, "BEGIN IMMEDIATE")
    time.sleep(0.5)
    sent = pool.submit(first.post, [{"type": "batch", "batch": {"steps": STEPS}}])
    while not sent.done():
        time.sleep(0.2)
        if begun.done():
            second.must("SELECT 1")
    first.post([{"type": "close"}])
    result: Json = sent.result()[0]["response"]["result"]
    pairs = zip(result["step_results"], result["step_errors"], strict=True)
    told: list[str] = [
        "ok" if rows else error["code"] if error else "skipped" for rows, error in pairs
    ]
    finish(told[1] != "skipped", f"the steps got {told}")
