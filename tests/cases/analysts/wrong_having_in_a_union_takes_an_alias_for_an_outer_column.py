"""In a UNION's arm, a bare name in HAVING means the arm's alias, and not the outer query's column."""

# H5. PostgreSQL takes the column, as the control does, which has no UNION.

import sys

from harness import cluster, finish

MORE = "" if "--control" in sys.argv else "UNION ALL SELECT 1 WHERE false"
SQL = f"""SELECT id FROM jobs WHERE EXISTS
          (SELECT 1 AS id FROM visits GROUP BY job HAVING id = min(job) {MORE}) ORDER BY 1"""

with cluster("--lakes", 1) as c:
    c.publish(
        "field", 1, "CREATE TABLE jobs(id INTEGER PRIMARY KEY); CREATE TABLE visits(job INT);"
    )
    c.create("acme", "field")
    c.rows("acme", "INSERT INTO jobs VALUES (1), (2)")
    c.rows("acme", "INSERT INTO visits VALUES (1)")
    got = c.lake("field", SQL)
    finish(got == [[1]], f"expected [[1]], got {got}")
