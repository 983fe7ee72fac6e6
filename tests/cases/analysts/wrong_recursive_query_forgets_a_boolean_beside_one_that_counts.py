"""In a recursive query, `done = 'true'` finds nothing if another BOOLEAN column goes on as an integer."""

# H5. PostgreSQL refuses it. Beginning with `done + 0` gives the right answer.

from harness import Failure, cluster, finish

SQL = """WITH RECURSIVE w(id, done, finished) AS (SELECT id, done, done FROM jobs WHERE id = 1 UNION ALL
         SELECT j.id, j.done, w.finished + j.done FROM w JOIN jobs j ON j.id = w.id + 1)
         SELECT id FROM w WHERE done = 'true'"""

with cluster("--lakes", 1) as c:
    c.publish("field", 1, "CREATE TABLE jobs(id INTEGER PRIMARY KEY, done BOOLEAN);")
    c.create("acme", "field")
    c.rows("acme", "INSERT INTO jobs VALUES (1, true), (2, false)")
    assert c.lake("field", SQL.replace("done, done FROM", "done, done + 0 FROM")) == [[1]]
    try:
        got = c.lake("field", SQL)
    except Failure as failure:
        finish(failure.is_clear_refusal, f"refused: {failure}")
    finish(got == [[1]], f"the finished jobs were {got}")
