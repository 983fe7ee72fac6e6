"""Items of an array, VALUES or a falling series lose their order once the query also reads a table.

`row_number() OVER ()`, which the refusal of WITH ORDINALITY advises, numbers them by value.
"""

# H5. The same subquery keeps its order if the query reads no table, as it always does in PostgreSQL
# (the expected rows are version 15's). analytics/src/repeatable/inherited.rs:23-35 passes on only the
# order of a sort, so windows.rs and aggregates.rs break the "ties" by value. In the control the items
# are written in order of value.

import sys

from harness import cluster, finish

STEPS = ["booked", "driving", "done"]
STEPS = sorted(STEPS) if "--control" in sys.argv else STEPS
NUMBERED = f"SELECT row_number() OVER () AS n, step FROM unnest(ARRAY{STEPS}) AS step"

with cluster("--lakes", 1) as c:
    c.publish("field", 1, "CREATE TABLE jobs(id INTEGER PRIMARY KEY, state TEXT, path TEXT);")
    c.create("acme", "field")
    c.rows("acme", f"INSERT INTO jobs VALUES (1, 'done', '{','.join(STEPS)}')")
    want = [[[n, it] for n, it in enumerate(STEPS, 1)], [[" > ".join(STEPS)]]]
    assert c.lake("field", NUMBERED) == want[0]
    joined = f"SELECT n, step FROM ({NUMBERED}) s LEFT JOIN jobs ON state = step ORDER BY n"
    parts = "SELECT unnest(string_to_array(path, ',')) AS step FROM jobs"
    got = [
        c.lake("field", it) for it in (joined, f"SELECT string_agg(step, ' > ') FROM ({parts}) s")
    ]
    finish(got == want, f"expected {want}, got {got}")
