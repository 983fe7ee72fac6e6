"""`x IN ((SELECT …), y)` is taken for a mistake in the syntax."""

# H5. PostgreSQL answers it.

from harness import Failure, cluster, finish

with cluster("--lakes", 1) as c:
    c.publish("field", 1, "CREATE TABLE jobs(id INTEGER PRIMARY KEY);")
    try:
        got = c.lake("field", "SELECT 7 WHERE 2 IN ((SELECT 1), 2)")
    except Failure as failure:
        finish(False, f"refused: {failure}")
    finish(got == [[7]], f"expected [[7]], got {got}")
