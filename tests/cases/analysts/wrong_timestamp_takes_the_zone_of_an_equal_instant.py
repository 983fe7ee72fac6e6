"""A timestamp is spelled as a timestamptz, or the reverse, if the query has both with one value."""

# H5. DataFusion's ScalarValue compares timestamps without their zones, so its elimination of
# common subexpressions takes the two CASEs for one. The control gives them different values.

import sys

from harness import Failure, cluster, finish

BOTH = """SELECT (CASE WHEN id > 0 THEN timestamptz '2026-01-01' END)::text,
    (CASE WHEN id > 0 THEN timestamp '{}' END)::text FROM jobs WHERE id = 1"""
TRIGGER = BOTH.format("2026-01-01"), [["2026-01-01 00:00:00+00", "2026-01-01 00:00:00"]]
CONTROL = BOTH.format("2026-01-02"), [["2026-01-01 00:00:00+00", "2026-01-02 00:00:00"]]
SQL, WANT = CONTROL if "--control" in sys.argv else TRIGGER

with cluster("--lakes", 1) as c:
    schema = "CREATE TABLE jobs(id INTEGER PRIMARY KEY, state TEXT, hours INTEGER);"
    c.publish("field", 1, schema + "CREATE TABLE visits(job INTEGER, paid INTEGER);")
    c.create("acme", "field")
    c.rows("acme", "INSERT INTO jobs VALUES (1, 'done', 4), (2, 'done', 6), (3, 'open', 9)")
    c.rows("acme", "INSERT INTO visits VALUES (1, 1), (2, 0)")
    try:
        got = c.lake("field", SQL)
    except Failure as failure:
        finish(False, f"expected {WANT}, got {failure}")
    finish(got == WANT, f"expected {WANT}, got {got}")
