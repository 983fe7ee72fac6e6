"""Once a FROM has a NATURAL JOIN, `*` no longer gives another join's USING columns in their listed order."""

# H5. analytics/src/dialect/shared.rs:36 and 92 take every join of the FROM for a natural one. The expected
# row is PostgreSQL's. The control writes USING in place of NATURAL.

import sys

from harness import cluster, finish

JOIN = "JOIN b USING (site)" if "--control" in sys.argv else "NATURAL JOIN b"

with cluster("--lakes", 1) as c:
    c.publish("field", 1, "CREATE TABLE jobs(site INTEGER, job INTEGER);")
    c.create("acme", "field")
    c.rows("acme", "INSERT INTO jobs VALUES (7, 1)")
    tables = (
        "a AS (SELECT site, job FROM jobs), b AS (SELECT site FROM jobs), c AS (SELECT * FROM a)"
    )
    got = c.lake("field", f"WITH {tables} SELECT * FROM a {JOIN} JOIN c USING (job, site)")
    finish(got == [[1, 7]], f"expected [[1, 7]], got {got}")
