"""A subquery in `FROM` can't refer to an outer `public.jobs`, if its own alias is `jobs`."""

# H5. In PostgreSQL an alias isn't seen inside the subquery that it names.

from harness import Failure, cluster, finish

SQL = "SELECT (SELECT n FROM crews, LATERAL (SELECT jobs.id AS n) jobs) FROM public.jobs"

with cluster("--lakes", 1) as c:
    c.publish("field", 1, "CREATE TABLE jobs(id INTEGER PRIMARY KEY); CREATE TABLE crews(c INT);")
    c.create("acme", "field")
    c.rows("acme", "INSERT INTO jobs VALUES (1)")
    c.rows("acme", "INSERT INTO crews VALUES (7)")
    try:
        got = c.lake("field", SQL)
    except Failure as failure:
        finish(False, f"refused: {failure}")
    finish(got == [[1]], f"expected [[1]], got {got}")
