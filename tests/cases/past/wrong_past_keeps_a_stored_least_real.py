"""A stored NUMERIC column that is computed from the real -2^63 is a real in the past."""

from harness import finish
from schemas_kit import workspace

SCHEMA = """CREATE TABLE t(a, g NUMERIC AS (a) STORED, v INT AS (a), seen AS (typeof(g) || typeof(v)) STORED,
    r REAL AS (a) STORED);
CREATE TABLE strictly(a REAL, g INT AS (a) STORED, v INT AS (a) UNIQUE) STRICT;"""
READS = ["SELECT quote(g), quote(v), seen, quote(r) FROM t", "SELECT quote(g), v FROM strictly"]
LEAST = "-9223372036854775808.0"

with workspace(SCHEMA) as w:
    w.write(f"INSERT INTO t VALUES ({LEAST}), ('{LEAST}'), (NULL), (-1e19), (1.5), ('x'), (x'01')")
    w.write(f"INSERT INTO strictly VALUES ({LEAST})")
    at = w.moment()
    home, past = ([w.attempt(sql, at=moment) for sql in READS] for moment in (None, at))
    if past != home:
        finish(False, f"expected {home} as at the home, got {past} in the past")
    w.c.manage("POST", "history/acme/fork", {"name": "copy", "region": w.c.region, "at": at})
    fork = [w.c.rows("copy", sql) for sql in READS]
    finish(fork == home, f"expected {home} as at the home, got {fork} in a fork")
