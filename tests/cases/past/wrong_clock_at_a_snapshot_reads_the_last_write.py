"""At a snapshot, SQL's clock reads the database's last write, so an overdue job is not yet due."""

# support.md: "In the past, SQL's clock reads that moment" (history/src/read.rs:40). The control
# asks by the time of that snapshot, and not by its id.

import sys
import time

from harness import cluster, finish, now

OVERDUE = "SELECT count(*) FROM jobs WHERE due < unixepoch('now')"

with cluster("--lakes", 1) as c:
    c.publish("field", 1, "CREATE TABLE jobs(id INTEGER PRIMARY KEY, due INTEGER);")
    c.create("acme", "field")
    c.rows("acme", "INSERT INTO jobs VALUES (1, unixepoch('now') + 2)")
    time.sleep(5)
    assert c.rows("acme", OVERDUE) == [[1]]

    # This snapshot is complete up to `at`, so it was committed after the job fell due.
    at = now()
    c.lake("field", "SELECT count(*) FROM jobs", at)
    snapshot = c.manage("POST", "lake/query", {"app": "field", "sql": "SELECT 1"})["snapshot"]
    moment = at if "--control" in sys.argv else snapshot
    got = c.rows(f"acme/at/{moment}", OVERDUE)
    clock = c.rows(f"acme/at/{moment}", "SELECT datetime('now')")
    finish(got == [[1]], f"expected one overdue job at {moment}, after {at}, got {got}: {clock}")
