"""`any_value(c ORDER BY …)` is accepted, and gives the least value whatever the order says."""

# H5. DuckDB gives the first value in that order. The control uses first_value.

import sys

from harness import Failure, cluster, finish

FUNCTION = "first_value" if "--control" in sys.argv else "any_value"

with cluster("--lakes", 1) as c:
    c.publish("field", 1, "CREATE TABLE visits(id INTEGER PRIMARY KEY, state TEXT);")
    c.create("acme", "field")
    c.rows("acme", "INSERT INTO visits(state) VALUES ('booked'), ('started'), ('done')")
    try:
        got = c.lake("field", f"SELECT {FUNCTION}(state ORDER BY id DESC) FROM visits")
    except Failure as failure:
        finish(failure.is_clear_refusal, f"refused: {failure}")
    finish(got == [["done"]], f"expected the latest state, done, got {got}")
