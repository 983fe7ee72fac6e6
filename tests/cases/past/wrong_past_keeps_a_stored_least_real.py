"""A stored NUMERIC column that is computed from the real -2^63 is a real in the past."""

from harness import finish
from schemas_kit import workspace

READ = "SELECT typeof(g) FROM t"

with workspace("CREATE TABLE t(a REAL, g NUMERIC AS (a) STORED);") as w:
    w.write("INSERT INTO t VALUES (-9223372036854775808.0)")
    home, past = w.rows(READ), w.rows(READ, at=w.moment())
    finish(past == home, f"expected {home} as at the home, got {past} in the past")
