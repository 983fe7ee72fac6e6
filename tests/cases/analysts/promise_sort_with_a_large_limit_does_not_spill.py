"""A late page of a sorted result fails with TOO_LARGE, though the whole sorted result can be read."""

# docs/analysts.md, "Limits": "Sorts, groups and joins spill to disk", and this is none of the exceptions.
# With a LIMIT, DataFusion keeps OFFSET + LIMIT rows in memory (TopK), and the second try for want of
# memory (analytics/src/joins/spilling.rs) replaces only joins. The control has no LIMIT.

import sys

from harness import Failure, cluster, finish

LIMIT = "" if "--control" in sys.argv else "LIMIT 10"

with cluster("--lakes", 1, "--set", 'lake.query_memory = "64 MiB"') as c:
    c.publish("field", 1, "CREATE TABLE jobs(id INTEGER PRIMARY KEY, title TEXT);")
    c.create("acme", "field")
    for _ in range(4):
        c.rows(
            "acme",
            "WITH RECURSIVE n(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM n WHERE i < 50000) "
            "INSERT INTO jobs(title) SELECT printf('%d%.300c', i * 7919 % 50021, 'x') FROM n",
        )
    c.lake("field", "SELECT 1")
    c.manage("POST", "lake/compact")
    try:
        got = c.lake("field", f"SELECT id, title FROM jobs ORDER BY title {LIMIT} OFFSET 199990")
    except Failure as failure:
        finish(False, f"expected 10 rows, got {failure}")
    finish(len(got) == 10, f"expected 10 rows, got {len(got)}")
