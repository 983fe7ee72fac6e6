"""A read-only transaction reads one state, while its pages are evicted and rewritten.

Promise: T3. Its first page changes before its second request, and the others after it.
"""

import os
import time

from edge_kit import Stream, numbers
from harness import cluster, finish
from homes_kit import kept_open

READ = "SELECT count(*), max(body) FROM notes"

os.environ["TIDEWATER_HASTY_CHECKPOINTS"] = "1"
with cluster("--page-cache", "1MiB", "--lakes", 1) as c:
    c.create("acme")
    for table in ("logs", "notes"):
        c.rows(
            "acme", f"CREATE TABLE {table} AS SELECT hex(randomblob(400)) body FROM {numbers(4000)}"
        )

    def evict() -> None:
        for _ in range(30):
            c.rows("acme", "SELECT max(body) FROM logs")
            time.sleep(0.15)

    due = c.rows("acme", READ)
    evict()
    report = Stream(c, "acme")
    report.must("BEGIN TRANSACTION READONLY")
    c.rows("acme", "UPDATE notes SET body = 'z' WHERE rowid = 1")
    with kept_open(report):
        c.rows("acme", "UPDATE notes SET body = lower(body)")
        evict()
    [found] = report.send(READ)

finish(found == due, f"the transaction read {str(found)[:120]}")
