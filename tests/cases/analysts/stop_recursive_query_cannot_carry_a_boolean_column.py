"""A recursive query that selects a `BOOLEAN` column is refused."""

# H5.

from harness import Failure, cluster, finish

SQL = """WITH RECURSIVE w AS (SELECT id, done FROM jobs WHERE id = 1
         UNION ALL SELECT j.id, j.done FROM jobs j JOIN w ON j.id = w.id + 1)
         SELECT * FROM w ORDER BY id"""

with cluster("--lakes", 1) as c:
    c.publish("field", 1, "CREATE TABLE jobs(id INTEGER PRIMARY KEY, done BOOLEAN);")
    c.create("acme", "field")
    c.rows("acme", "INSERT INTO jobs VALUES (1, true), (2, false)")
    try:
        got = c.lake("field", SQL)
    except Failure as failure:
        finish(False, f"refused: {failure}")
    finish(got == [[1, 1], [2, 0]], f"expected two rows, got {got}")
