"""`GROUP BY EXISTS (…), EXISTS (…)` gets the engine's own error."""

# H5. PostgreSQL answers it.

from harness import Failure, cluster, finish

SQL = """SELECT count(*) FROM jobs
         GROUP BY EXISTS (SELECT 1 WHERE id = 1), EXISTS (SELECT 1 WHERE id = 2)"""

with cluster("--lakes", 1) as c:
    c.publish("field", 1, "CREATE TABLE jobs(id INTEGER PRIMARY KEY);")
    c.create("acme", "field")
    c.rows("acme", "INSERT INTO jobs VALUES (1), (2)")
    try:
        got = c.lake("field", SQL)
    except Failure as failure:
        finish(False, f"refused: {failure}")
    finish(got == [[1], [1]], f"expected two groups, got {got}")
