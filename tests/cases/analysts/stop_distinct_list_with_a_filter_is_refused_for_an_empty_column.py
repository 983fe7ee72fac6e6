"""`string_agg(DISTINCT due, ',' ORDER BY due) FILTER (…)` is refused while `due` has no values."""

# H5. 0.3.0 answered it in a query with the word RECURSIVE. The control gives the column a value.

import sys

from harness import Failure, cluster, finish

SQL = "SELECT string_agg(DISTINCT due, ',' ORDER BY due) FILTER (WHERE id = 1) FROM jobs"

with cluster("--lakes", 1) as c:
    c.publish("field", 1, "CREATE TABLE jobs(id INTEGER PRIMARY KEY, due DATETIME);")
    c.create("acme", "field")
    c.rows("acme", "INSERT INTO jobs VALUES (1, NULL)")
    if "--control" in sys.argv:
        c.rows("acme", "INSERT INTO jobs VALUES (2, '2026-01-01')")
    wrong = []
    for sql in [SQL, f"WITH RECURSIVE one AS (SELECT 1) {SQL}"]:
        try:
            got: object = c.lake("field", sql)
        except Failure as failure:
            got = failure
        wrong += [f"{sql}: {got}"] * (got != [[None]])
    finish(not wrong, "\n".join(wrong) or "each gives NULL")
