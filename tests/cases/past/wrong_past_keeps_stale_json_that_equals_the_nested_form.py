"""The past has a stored column's nested JSON, where an upgrade under 0.3.0 had quoted it at the home."""

# The planted bug upgrades as 0.3.0 did. The lake's row is then the very one that a sound write leaves.

import os

from harness import cluster, finish
from schemas_kit import Workspace

READ = "SELECT doc FROM t"

os.environ["TIDEWATER_PLANT"] = "copy-computes-stored-columns-unseen"
with cluster("--lakes", 1) as c:
    w = Workspace(c, "CREATE TABLE t(a, unused, doc AS (json_array(a)) STORED)")
    w.write("INSERT INTO t(a) VALUES (json('[1]'))")
    w.publish("ALTER TABLE t DROP unused", retire_before=2)
    w.upgrade()
    home, past = w.rows(READ), w.rows(READ, at=w.moment())
    finish(past == home, f"the past differs from the home: {past} and {home}")
