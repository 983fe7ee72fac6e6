"""A real of -2^63 in an INTEGER or NUMERIC column is an integer in the past and in a fork."""

# P6 and C1. The loader inserts each value through its column's affinity again
# (history/src/load.rs:61), which SQLite doesn't apply alike twice. The control's is positive.

import sys

from harness import cluster, finish, now

NUMBER = "9223372036854775809" if "--control" in sys.argv else "-9223372036854775809"
READ = "SELECT typeof(reading) FROM meters"

with cluster("--lakes", 1) as c:
    c.create("acme")
    c.rows("acme", "CREATE TABLE meters(reading INTEGER)")
    c.rows("acme", f"INSERT INTO meters VALUES ('{NUMBER}')")
    at = now()
    c.manage("POST", "history/acme/fork", {"name": "copy", "region": c.region, "at": at})
    got = [c.rows(db, READ)[0][0] for db in ("acme", f"acme/at/{at}", "copy")]
    finish(
        got == ["real"] * 3, f"expected a real at the home, in the past and in the fork, got {got}"
    )
