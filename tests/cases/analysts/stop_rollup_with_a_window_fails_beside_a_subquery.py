"""A ROLLUP with grouping() and a window gets "No field named __grouping_id" beside a subquery."""

# H5. The control has the subquery's value in its place.

import sys

from harness import Failure, cluster, finish

RANKED = """SELECT state, rank() OVER (PARTITION BY grouping(state) ORDER BY sum(hours) DESC)
    FROM jobs GROUP BY ROLLUP(state) HAVING sum(hours) > {} ORDER BY 1"""
ROWS = [["done", 1], ["open", 2], [None, 1]]
TRIGGER = RANKED.format("(SELECT min(hours) FROM jobs)"), ROWS
CONTROL = RANKED.format("4"), ROWS
SQL, WANT = CONTROL if "--control" in sys.argv else TRIGGER

with cluster("--lakes", 1) as c:
    schema = "CREATE TABLE jobs(id INTEGER PRIMARY KEY, state TEXT, hours INTEGER);"
    c.publish("field", 1, schema + "CREATE TABLE visits(job INTEGER, paid INTEGER);")
    c.create("acme", "field")
    c.rows("acme", "INSERT INTO jobs VALUES (1, 'done', 4), (2, 'done', 6), (3, 'open', 9)")
    c.rows("acme", "INSERT INTO visits VALUES (1, 1), (2, 0)")
    try:
        got = c.lake("field", SQL)
    except Failure as failure:
        finish(False, f"expected {WANT}, got {failure}")
    finish(got == WANT, f"expected {WANT}, got {got}")
