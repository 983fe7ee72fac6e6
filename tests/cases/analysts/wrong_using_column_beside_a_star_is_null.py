"""Beside a `*`, the bare name of a LEFT JOIN's USING column is NULL in each row that has no match.

So in `SELECT *, _db || '/' || job AS link FROM jobs LEFT JOIN bills USING (_db, job)` the link is lost.
"""

# H5. With a star, analytics/src/dialect/shared.rs:39-58 plans the join, and the bare name then means the column
# of the table whose name sorts first. sql/using.rs:63 mends only the star itself. The expected rows
# are PostgreSQL 15's. In the control the right table's alias sorts last.

import sys

from harness import Failure, cluster, finish

ALIAS = "AS z" if "--control" in sys.argv else ""

with cluster("--lakes", 1) as c:
    tables = "CREATE TABLE jobs(job INTEGER PRIMARY KEY);"
    c.publish("field", 1, tables + "CREATE TABLE bills(job INTEGER PRIMARY KEY, amount INTEGER);")
    c.create("acme", "field")
    c.rows("acme", "INSERT INTO jobs VALUES (1), (2)")
    c.rows("acme", "INSERT INTO bills VALUES (1, 50)")
    sql = f"""SELECT *, _db || '/' || job AS link FROM jobs LEFT JOIN bills {ALIAS} USING (_db, job)
              ORDER BY amount"""
    try:
        got = [row[-1] for row in c.lake("field", sql)]
    except Failure as failure:
        finish(failure.is_clear_refusal, f"refused: {failure}")
    finish(got == ["acme/1", "acme/2"], f"expected ['acme/1', 'acme/2'], got {got}")
