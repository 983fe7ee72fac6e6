"""The bare name of a `USING` column in a `LATERAL` subquery is refused as if no table had it."""

# H5, E2. The manual says that it is refused with advice.

from harness import Failure, cluster, finish

SQL = "SELECT n FROM jobs a JOIN jobs b USING (id), LATERAL (SELECT {} + 1 AS n) x"

with cluster("--lakes", 1) as c:
    c.publish("field", 1, "CREATE TABLE jobs(id INTEGER PRIMARY KEY);")
    c.create("acme", "field")
    c.rows("acme", "INSERT INTO jobs VALUES (1)")
    try:
        got = c.lake("field", SQL.format("id"))
    except Failure as failure:
        if "needs its table's name" not in str(failure):
            finish(False, f"refused with no advice: {failure}")
        got = c.lake("field", SQL.format("a.id"))
    finish(got == [[2]], f"expected [[2]], got {got}")
