"""While a column has held no value, `coalesce(closed_at, 0) < '2024-01-01'` fails with a cast error."""

# H5. It is answered for a column of text, and for one of integers. --control gives the column a value.

import sys

from harness import Failure, cluster, finish

FILTERS = [
    "coalesce(closed_at, 0) < '2024-01-01'",
    "coalesce(state, 0) <> 'done'",
    "coalesce(state, 0) NOT IN ('done', 'void')",
    "CASE WHEN id > 1 THEN state ELSE 0 END <> 'done'",
]

with cluster("--lakes", 1) as c:
    c.publish("field", 1, "CREATE TABLE jobs(id INTEGER PRIMARY KEY, closed_at EPOCH, state);")
    c.create("acme", "field")
    c.rows("acme", "INSERT INTO jobs(id) VALUES (1)")
    if "--control" in sys.argv:
        c.rows("acme", "INSERT INTO jobs VALUES (2, '2025-01-01', 'done')")
    wrong = []
    for test in FILTERS:
        sql = f"SELECT id FROM jobs WHERE {test}"
        try:
            got: object = c.lake("field", sql)
        except Failure as failure:
            got = str(failure)
        wrong += [f"{test}: expected [[1]], got {got}"] * (got != c.rows("acme", sql))
    finish(not wrong, "\n".join(wrong) or "each filter finds the home's row")
