"""Once a query has the word `value`, generate_series takes that name for its column, whatever its alias.

In a subquery it then hides the outer table's column `value`. And the series' own name no longer works.
"""

# H5. analytics/src/dialect/syntax/clauses.rs:287 leaves DataFusion's name `value` in place if
# the statement has that word anywhere. The expected rows are PostgreSQL 15's. The control names the column.

import sys

from harness import Failure, cluster, finish

ALIAS = "g(g)" if "--control" in sys.argv else "g"

with cluster("--lakes", 1) as c:
    c.publish("field", 1, "CREATE TABLE readings(id INTEGER PRIMARY KEY, value INTEGER);")
    c.create("acme", "field")
    c.rows("acme", "INSERT INTO readings VALUES (1, 10), (2, 15), (3, 99)")
    series = f"generate_series(0, 50, 10) AS {ALIAS}"
    queries = {
        f"SELECT id, (SELECT count(*) FROM {series} WHERE value > 20) FROM readings": [
            [1, 0],
            [2, 0],
            [3, 6],
        ],
        f"SELECT id FROM readings WHERE value IN (SELECT * FROM {series})": [[1]],
        f"SELECT count(*) FROM {series} JOIN readings r ON r.value BETWEEN g AND g + 9": [[2]],
    }
    got = []
    for sql in queries:
        try:
            got.append(c.lake("field", sql))
        except Failure as failure:
            got.append(failure.message)
    finish(got == list(queries.values()), f"expected {list(queries.values())}, got {got}")
