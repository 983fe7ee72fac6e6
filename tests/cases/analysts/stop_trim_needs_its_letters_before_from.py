"""`trim(BOTH FROM s)` is taken for a mistake in the syntax."""

# H5. PostgreSQL trims spaces.

from harness import Failure, cluster, finish

SIDES = ["BOTH", "LEADING", "TRAILING", "", "BOTH 'a'"]

with cluster("--lakes", 1) as c:
    c.publish("field", 1, "CREATE TABLE jobs(id INTEGER PRIMARY KEY);")
    try:
        got = c.lake("field", "SELECT " + ", ".join(f"trim({it} FROM ' a ')" for it in SIDES))
    except Failure as failure:
        finish(False, f"refused: {failure}")
    finish(got == [["a", "a ", " a", "a", " a "]], f"got {got}")
