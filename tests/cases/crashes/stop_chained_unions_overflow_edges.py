"""A read-only token stops edges with one SELECT, whose WITH clauses are each a long UNION ALL."""

# R1, L3, and docs/sql.md: past the bound on nesting, the request "fails with TOO_LARGE".
# Each clause reads the one before in the first of its 450 terms, so their depths multiply.

import sys

from edge_kit import Stream, dead
from guards_kit import token
from harness import cluster, finish

CLAUSES = 3 if "--control" in sys.argv else 200
TERMS = " UNION ALL SELECT 1" * 450
chain = "".join(f", v{n}(a) AS (SELECT a FROM v{n - 1}{TERMS})" for n in range(1, CLAUSES))
SQL = f"WITH v0(a) AS (SELECT 1){chain} SELECT count(*) FROM v{CLAUSES - 1}"

with cluster("--lakes", 1, "--auth") as c:
    c.create("acme")
    c.rows("acme", "SELECT 1")
    reader = token(c, db="acme", read_only=True)["token"]
    (told,) = Stream(c, "acme", reader).send(SQL)
    gone = dead(c)
    logs = "".join(log.read_text() for log in (c.folder / "logs").glob("*.log"))
    overflows = logs.count("has overflowed its stack")
    finish(not gone, f"expected no node to stop, got {gone} and {overflows} overflows: {told}")
