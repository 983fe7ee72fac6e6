"""A `UNION` of a `BOOLEAN` column with one of integers takes those for booleans too."""

# H4, H5. The manual says that a boolean counts as 0 or 1. Beside NULL or another, it stays a boolean.

from connectors_kit import need, postgres_url, settle
from harness import cluster, finish

psycopg = need("psycopg")
ANSWERS = {
    ("done", "hours"): "[(0, '0'), (1, '1')]",
    ("hours", "done"): "[(0, '0'), (1, '1')]",
    ("done", "hours + 6"): "[(0, '0'), (7, '7')]",
    ("done", "done"): "[(False, 'false'), (False, 'false')]",
    ("done", "NULL"): "[(False, 'false'), (None, None)]",
}

with cluster("--lakes", 1) as c:
    c.publish("field", 1, "CREATE TABLE jobs(id INTEGER PRIMARY KEY, done BOOLEAN, hours INT);")
    c.create("acme", "field")
    c.rows("acme", "INSERT INTO jobs VALUES (1, false, 1)")
    settle(c, "field")
    wrong = []
    with psycopg.connect(postgres_url(c, "field"), autocommit=True) as db:
        for (a, b), expected in ANSWERS.items():
            both = f"SELECT {a} AS x FROM jobs UNION ALL SELECT {b} FROM jobs"
            try:
                got = str(db.execute(f"SELECT x, x::text FROM ({both}) u ORDER BY 2").fetchall())
            except psycopg.Error as error:
                got = str(error)
            wrong += [f"{both}: expected {expected}, got {got}"] * (got != expected)
    finish(not wrong, "\n".join(wrong) or "integers stay integers")
