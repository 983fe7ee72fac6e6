"""`SELECT sum(owed) FROM overdue` is refused, as a sum of text, whenever the view has no rows or only NULLs."""

# H5. A computed column's type follows its values at the moment. The control leaves one job unpaid.

import sys

from harness import Failure, cluster, finish

SCHEMA = """CREATE TABLE jobs(id INTEGER PRIMARY KEY, customer TEXT, price INTEGER, paid INTEGER);
CREATE VIEW overdue AS SELECT customer, sum(price) AS owed FROM jobs WHERE NOT paid GROUP BY 1;"""
SQL = "SELECT coalesce(sum(owed), 0) FROM overdue"
with cluster("--lakes", 1) as c:
    c.publish("field", 1, SCHEMA)
    c.create("acme", "field")
    c.rows("acme", "INSERT INTO jobs VALUES (1, 'Ann', 10, 0), (2, 'Lee', 20, 0)")
    assert c.lake("field", SQL) == [[30]]
    c.rows(
        "acme", "UPDATE jobs SET paid = 1" + (" WHERE id = 1" if "--control" in sys.argv else "")
    )
    try:
        got: object = c.lake("field", SQL)
    except Failure as failure:
        got = failure
    home = c.rows("acme", SQL)
    finish(got == home, f"the home gives {home}, and the lake {got}")
