"""`count(DISTINCT *)` is accepted, and gives 1 however many distinct rows there are."""

# H5. PostgreSQL and SQLite refuse it. The control counts a SELECT DISTINCT.

import sys

from harness import Failure, cluster, finish

TRIGGER = "SELECT count(DISTINCT *) FROM visits"
CONTROL = "SELECT count(*) FROM (SELECT DISTINCT * FROM visits) v"

with cluster("--lakes", 1) as c:
    c.publish("field", 1, "CREATE TABLE visits(state TEXT);")
    c.create("acme", "field")
    c.rows("acme", "INSERT INTO visits VALUES ('booked'), ('started'), ('done')")
    try:
        got = c.lake("field", CONTROL if "--control" in sys.argv else TRIGGER)
    except Failure as failure:
        finish(failure.is_clear_refusal, f"refused: {failure}")
    finish(got == [[3]], f"expected [[3]] or a refusal, got {got}")
