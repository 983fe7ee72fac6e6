"""A subquery's `WITH` query is refused if the query around it has one of that name."""

# H5. In PostgreSQL the inner one hides the outer.

from harness import Failure, cluster, finish

SQL = "WITH w AS (SELECT 1 AS n) SELECT n, (WITH w AS (SELECT 2 AS n) SELECT n FROM w) FROM w"

with cluster("--lakes", 1) as c:
    c.publish("field", 1, "CREATE TABLE jobs(id INTEGER PRIMARY KEY);")
    try:
        got = c.lake("field", SQL)
    except Failure as failure:
        finish(False, f"refused: {failure}")
    finish(got == [[1, 2]], f"expected [[1, 2]], got {got}")
