"""A subquery that divides by the outer row fails on rows that a plain condition after it excludes."""

# H5. PostgreSQL tries plain conditions before subqueries. The control writes the guard first.

from connectors_kit import CONTROL
from harness import Failure, cluster, finish

PARTS = ["(SELECT count(*) FROM jobs p WHERE p.id > 2 / j.n) > 0", "j.crew::int > 0"]
SQL = "SELECT id FROM jobs j WHERE " + " AND ".join(PARTS[::-1] if CONTROL else PARTS)

with cluster() as c:
    c.publish("field", 1, "CREATE TABLE jobs(id INTEGER PRIMARY KEY, crew TEXT, n INTEGER);")
    c.create("acme", "field")
    c.rows("acme", "INSERT INTO jobs VALUES (1, '0', 0), (2, '2', 2)")
    try:
        got: object = c.lake("field", SQL)
    except Failure as failure:
        got = str(failure)
    finish(got == [[2]], f"PostgreSQL has [[2]], and the lake {got}")
