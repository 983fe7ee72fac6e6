"""A statement that follows a read-only transaction's COMMIT in one request fails if anybody has written since.

A client reads in a `READONLY` transaction, and another client inserts a row. The first then sends
`COMMIT`, a `SELECT` and an `INSERT` in one request. The commit succeeds, and the other two get
`CONFLICT`. SQLite runs all three, and docs/sql.md lists no such difference. Nothing is lost.

Promise: T5, that SQL at a home behaves as in SQLite, apart from the listed differences.

Cause: the whole request ran on the old snapshot, where the engine fails each statement after the
transaction's end.

With --control, the other client's insert comes before the transaction.
"""

import sys

from edge_kit import Stream
from harness import cluster, finish

with cluster("--lakes", 1) as c:
    c.create("acme")
    c.rows("acme", "CREATE TABLE jobs(id INTEGER PRIMARY KEY)")
    report = Stream(c, "acme")
    if "--control" in sys.argv:
        c.rows("acme", "INSERT INTO jobs VALUES (1)")
    report.must("BEGIN TRANSACTION READONLY", "SELECT count(*) FROM jobs")
    if "--control" not in sys.argv:
        c.rows("acme", "INSERT INTO jobs VALUES (1)")
    got = report.send("COMMIT", "SELECT count(*) FROM jobs", "INSERT INTO jobs VALUES (2)")

finish(got == [[], [[1]], []], f"the three statements got {[*map(str, got)]}")
