"""`SELECT *` gives NULL for the key of a second LEFT JOIN … USING, in each row that has no match.

It takes the key from the table whose name sorts first, here the one on the right.
"""

# H5. analytics/src/sql/using.rs:100 (take_left) knows the left side's column only if the first join
# shares it. Otherwise it writes the bare name, which under the star's rewriting (dialect/shared.rs) is
# the right side's. The expected rows are PostgreSQL 15's. In the control that table's alias sorts last.

import sys

from harness import Failure, cluster, finish

ALIAS = "AS z" if "--control" in sys.argv else ""

with cluster("--lakes", 1) as c:
    c.publish(
        "field",
        1,
        """CREATE TABLE jobs(job INTEGER PRIMARY KEY, site INTEGER);
           CREATE TABLE sites(site INTEGER PRIMARY KEY, city TEXT);
           CREATE TABLE bills(job INTEGER PRIMARY KEY, amount INTEGER);""",
    )
    c.create("acme", "field")
    c.rows("acme", "INSERT INTO jobs VALUES (1, 7), (2, 7)")
    c.rows("acme", "INSERT INTO sites VALUES (7, 'Oslo')")
    c.rows("acme", "INSERT INTO bills VALUES (1, 50)")
    sql = f"""WITH jobs AS (SELECT _db, job, site FROM jobs), sites AS (SELECT _db, site, city FROM sites),
                   bills AS (SELECT _db, job, amount FROM bills),
        report AS (SELECT * FROM jobs JOIN sites USING (_db, site) LEFT JOIN bills {ALIAS} USING (_db, job))
        SELECT job, amount FROM report ORDER BY amount"""
    try:
        got = c.lake("field", sql)
    except Failure as failure:
        finish(failure.is_clear_refusal, f"refused: {failure}")
    finish(got == [[1, 50], [2, None]], f"expected [[1, 50], [2, None]], got {got}")
