"""A recursive query whose column begins as 0, and goes on as a subquery's 1.5, gives 1."""

# H5. PostgreSQL refuses it, and SQLite gives 1.5. The control joins for the value, and is refused.

import sys

from harness import Failure, cluster, finish

LATER = "(SELECT max(cost) FROM jobs), n + 1 FROM t"
if "--control" in sys.argv:
    LATER = "cost, n + 1 FROM t, jobs"
SQL = f"WITH RECURSIVE t(x, n) AS (SELECT 0, 1 UNION ALL SELECT {LATER} WHERE n < 2) SELECT max(x) FROM t"

with cluster("--lakes", 1) as c:
    c.publish("field", 1, "CREATE TABLE jobs(id INTEGER PRIMARY KEY, cost REAL);")
    c.create("acme", "field")
    c.rows("acme", "INSERT INTO jobs VALUES (1, 1.5)")
    try:
        got = c.lake("field", SQL)
    except Failure as failure:
        finish(failure.is_clear_refusal, f"refused: {failure}")
    finish(got == [[1.5]], f"expected [[1.5]], got {got}")
