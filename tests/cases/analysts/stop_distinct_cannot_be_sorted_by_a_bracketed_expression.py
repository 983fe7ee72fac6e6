"""`SELECT DISTINCT (n + 1) FROM jobs ORDER BY (n + 1)` is refused."""

# H5. The control has no brackets.

from connectors_kit import CONTROL
from harness import Failure, cluster, finish

KEY = "n + 1" if CONTROL else "(n + 1)"

with cluster() as c:
    c.publish("field", 1, "CREATE TABLE jobs(id INTEGER PRIMARY KEY, n INTEGER);")
    c.create("acme", "field")
    c.rows("acme", "INSERT INTO jobs VALUES (1, 5), (2, 1), (3, 5)")
    try:
        got: object = c.lake("field", f"SELECT DISTINCT {KEY} FROM jobs ORDER BY {KEY}")
    except Failure as failure:
        got = str(failure)
    finish(got == [[2], [6]], f"PostgreSQL has [[2], [6]], and the lake {got}")
