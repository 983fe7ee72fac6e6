"""Two aggregates that differ only in a subquery, or in brackets, get the engine's own error."""

# H5. So do two windows, and two keys of a group.

from harness import Failure, cluster, finish

SCHEMA = """CREATE TABLE jobs(id INTEGER PRIMARY KEY, state TEXT, hours INTEGER);
            CREATE TABLE visits(job INTEGER, paid INTEGER);"""
VISITED = "SELECT 1 FROM visits WHERE job = id"
QUERIES = [
    f"""SELECT count(*) FILTER (WHERE EXISTS ({VISITED})),
        count(*) FILTER (WHERE EXISTS ({VISITED} AND paid = 1)) FROM jobs""",
    """SELECT sum(CASE WHEN id IN (SELECT job FROM visits) THEN hours END),
       sum(CASE WHEN id IN (SELECT job FROM visits WHERE paid = 1) THEN hours END) FROM jobs""",
    """SELECT max((SELECT paid FROM visits WHERE job = id)),
       max((SELECT paid FROM visits WHERE job = id + 1)) FROM jobs""",
    "SELECT sum((id + hours) * 2), sum(id + hours * 2), avg(id - (hours - 1)) FROM jobs",
    """SELECT count(*) FILTER (WHERE (id = 1 OR id = 2) AND hours > 4),
       count(*) FILTER (WHERE id = 1 OR id = 2 AND hours > 4) FROM jobs""",
    """SELECT state, sum(id - (hours - 1)) FROM jobs GROUP BY state
       HAVING sum(id - hours - 1) < -7 ORDER BY sum(id - hours - 1)""",
    "SELECT sum((id + hours) * 2) OVER (), sum(id + hours * 2) OVER () FROM jobs",
    """SELECT (id + hours) * 2, id + hours * 2 + 1, count(*) FROM jobs
       GROUP BY (id + hours) * 2, id + hours * 2 ORDER BY 1""",
    "SELECT count(DISTINCT (id + hours) % 2), count(DISTINCT id + hours % 2) FROM jobs",
]

with cluster("--lakes", 1) as c:
    c.publish("field", 1, SCHEMA)
    c.create("acme", "field")
    c.rows("acme", "INSERT INTO jobs VALUES (1, 'done', 4), (2, 'done', 6), (3, 'open', 9)")
    c.rows("acme", "INSERT INTO visits VALUES (1, 1), (2, 0)")
    wrong = []
    for sql in QUERIES:
        try:
            got: object = c.lake("field", sql)
        except Failure as failure:
            got = str(failure)
        home = c.rows("acme", sql)
        wrong += [f"{sql}: expected {home}, got {got}"] * (got != home)
    finish(not wrong, "\n".join(wrong) or "each has the home's answer")
