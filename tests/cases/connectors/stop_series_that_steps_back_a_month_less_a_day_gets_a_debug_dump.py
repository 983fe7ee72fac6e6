"""A series by '-1 month 1 day' is refused, though it has PostgreSQL's rows."""

# H5. The control steps by '-1 month'.

import sys

from harness import cluster, finish

STEP = "-1 month" if "--control" in sys.argv else "-1 month 1 day"
with cluster("--lakes", 1) as c:
    c.publish("field", 1, "CREATE TABLE jobs(id);")
    bounds = "timestamp '2027-01-01', timestamp '2026-01-01'"
    got = c.lake("field", f"SELECT count(*) FROM generate_series({bounds}, interval '{STEP}')")
    finish(got == [[13]], f"expected [[13]], got {got}")
