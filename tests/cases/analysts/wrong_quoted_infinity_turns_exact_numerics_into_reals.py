"""Beside a quoted 'Infinity' or 'NaN', an exact numeric silently becomes a real.

So a sum is no longer exact. The build before 8330c90b refused this one.
"""

# H5. dialect/common.rs:62-67 (type_for). The expected rows are PostgreSQL 15's. The control has '0'.

import sys

from harness import Failure, cluster, finish

WORD = "'0'" if "--control" in sys.argv else "'Infinity'"
QUERIES = {
    f"SELECT sum(coalesce(id * 0.1, {WORD})) = 0.3 FROM jobs": [[True]],
}

with cluster("--lakes", 1) as c:
    c.publish("field", 1, "CREATE TABLE jobs(id INTEGER PRIMARY KEY, price REAL);")
    c.create("acme", "field")
    c.rows("acme", "INSERT INTO jobs VALUES (1, 9.5), (2, 3)")
    try:
        got, want = [c.lake("field", sql) for sql in QUERIES], list(QUERIES.values())
    except Failure as failure:
        finish(failure.is_clear_refusal, f"refused: {failure}")
    finish(got == want, f"expected {want}, got {got}")
