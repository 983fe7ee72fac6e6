"""`public.jobs.id` in a subquery means a `WITH` query or an alias there that is named `jobs`."""

# H5. A name with a schema means only a table. The expected rows are PostgreSQL 15's.

from harness import Failure, cluster, finish

OTHER = "(SELECT 7 AS id)"
INNER = {
    f"SELECT public.jobs.id FROM {OTHER} jobs": [[1], [2]],
    "SELECT public.jobs.id FROM crews jobs": [[1], [2]],
    f"WITH jobs AS {OTHER} SELECT public.jobs.id FROM jobs": [[1], [2]],
    f"WITH jobs AS {OTHER} SELECT public.jobs.id + jobs.id FROM jobs": [[8], [9]],
    f"WITH jobs AS {OTHER} SELECT max(public.jobs.id) FROM public.jobs": [[2], [2]],
    "WITH jobs AS (SELECT max(public.jobs.id) id FROM jobs) SELECT id FROM jobs": [[2], [2]],
    "SELECT max(public.jobs.id) FROM jobs": [[2], [2]],
}

with cluster("--lakes", 1) as c:
    c.publish("field", 1, "CREATE TABLE jobs(id INTEGER PRIMARY KEY); CREATE TABLE crews(id INT);")
    c.create("acme", "field")
    c.rows("acme", "INSERT INTO jobs VALUES (1), (2)")
    c.rows("acme", "INSERT INTO crews VALUES (7)")
    wrong = []
    for outer in ["public.jobs", "jobs"]:
        for inner, expected in INNER.items():
            sql = f"SELECT ({inner}) FROM {outer} ORDER BY 1"
            try:
                if (got := c.lake("field", sql)) != expected:
                    wrong.append(f"{sql}: expected {expected}, got {got}")
            except Failure as failure:
                wrong.append(f"{sql}: {failure}")
    finish(not wrong, "\n".join(wrong) or "each name means its table")
