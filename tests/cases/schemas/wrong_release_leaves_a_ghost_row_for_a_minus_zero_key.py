"""A release that turns a key from -0.0 to 0.0 leaves a ghost row, and the past is refused for good."""

# P2, P4, H1. An upgrade reads each touched key back, and compares it with `==`, for which -0.0 is 0.0
# (schema/src/upgrade/touched.rs:120). So the old key gets an update in place of a delete. Analysts see
# two rows, and no later moment of the table can be rebuilt. A client's own UPDATE is captured rightly.
# In the control, the key starts as 0.0.

import sys

from edge_kit import attempt
from harness import cluster, finish, now

KEY = "0.0" if "--control" in sys.argv else "-0.0"
READ = "SELECT count(*) FROM bands"

with cluster("--lakes", 1) as c:
    c.publish("field", 1, "CREATE TABLE bands(low PRIMARY KEY, name TEXT) WITHOUT ROWID;")
    c.create("acme", "field")
    c.rows("acme", f"INSERT INTO bands VALUES ({KEY}, 'freezing')")
    c.publish("field", 2, "UPDATE bands SET low = low + 0.0;")
    got = [c.rows("acme", READ), attempt(c, f"acme/at/{now()}", READ, 3), c.lake("field", READ)]
    finish(got == [[[1]]] * 3, f"expected one row at the home, in the past and in the lake: {got}")
