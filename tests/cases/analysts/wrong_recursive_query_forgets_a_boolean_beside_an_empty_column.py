"""In a recursive query, `done = 'true'` finds nothing if another column begins with no values and goes on as text."""

# H5. It was right before. The answer changes once `due` has held a value anywhere, as in the control.

import sys

from harness import cluster, finish

SCHEMA = "CREATE TABLE jobs(id INTEGER PRIMARY KEY, parent INT, done BOOLEAN, due DATETIME, planned TEXT);"
TREE = """WITH RECURSIVE tree AS (SELECT id, done, due FROM jobs WHERE parent IS NULL UNION ALL
          SELECT j.id, j.done, coalesce(j.planned, t.due) FROM tree t JOIN jobs j ON j.parent = t.id)"""
ANSWERS = {
    "SELECT id FROM tree WHERE done = 'true' ORDER BY 1": [[1], [3]],
    "SELECT done::text FROM tree ORDER BY id": [["true"], ["false"], ["true"]],
}

with cluster("--lakes", 1) as c:
    c.publish("field", 1, SCHEMA)
    c.create("acme", "field")
    c.rows("acme", "INSERT INTO jobs(id, parent, done) VALUES (1, NULL, 1), (2, 1, 0), (3, 2, 1)")
    c.rows("acme", "UPDATE jobs SET planned = '2026-01-02' WHERE id = 2")
    if "--control" in sys.argv:
        c.rows("acme", "UPDATE jobs SET due = '2026-01-01' WHERE id = 1")
    got = {sql: c.lake("field", f"{TREE} {sql}") for sql in ANSWERS}
    wrong = [f"{it}: expected {ANSWERS[it]}, got {got[it]}" for it in got if got[it] != ANSWERS[it]]
    finish(not wrong, "\n".join(wrong) or "the column is still a boolean")
