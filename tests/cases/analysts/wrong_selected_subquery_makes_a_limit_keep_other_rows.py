"""A LIMIT over a sorted WITH query keeps other rows, once the select list has a subquery."""

# H5. analysts.md says that a LIMIT follows the order of its subquery, as in PostgreSQL. Here the
# two newest jobs become the two oldest. The control selects a constant in place of the subquery.

from connectors_kit import CONTROL
from harness import cluster, finish

COUNT = "0" if CONTROL else "(SELECT count(*) FROM parts p WHERE p._db = n._db AND p.job = n.id)"
SQL = f"WITH n AS (SELECT * FROM jobs ORDER BY id DESC) SELECT id, {COUNT} FROM n LIMIT 2"

with cluster() as c:
    c.publish("field", 1, "CREATE TABLE jobs(id INTEGER PRIMARY KEY); CREATE TABLE parts(job INT);")
    c.create("acme", "field")
    c.rows("acme", "INSERT INTO jobs VALUES (1), (2), (3), (4), (5)")
    got = c.lake("field", SQL)
    finish(got == [[5, 0], [4, 0]], f"PostgreSQL has [[5, 0], [4, 0]], and the lake {got}")
