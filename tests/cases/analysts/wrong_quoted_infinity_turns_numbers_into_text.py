"""PostgreSQL's way to write an open bound, 'Infinity', is taken for a word beside a column of reals.

`price > '-Infinity'` finds no row, and `coalesce(price, 'Infinity')` sorts 100 before 9.5.
"""

# H5; docs/dialect.md: "A quoted number that stands beside numbers is read as a number". It is also
# how the Postgres port prints the value, and how node-postgres binds JavaScript's Infinity.
# analytics/src/dialect/common.rs:55 asks numerics::parse, which has no infinity, and makes the whole
# column text. A comparison goes by SQLite's affinity (mixed/operands.rs:63), in which it stays text.
# The expected rows are PostgreSQL 15's. The control casts the literals.

import sys

from harness import Failure, cluster, finish

CAST = "::float8" if "--control" in sys.argv else ""
QUERIES = {
    f"SELECT count(*) FROM jobs WHERE price BETWEEN '-Infinity'{CAST} AND 50": [[2]],
    f"SELECT id FROM jobs ORDER BY coalesce(price, 'Infinity'{CAST}) LIMIT 1": [[1]],
    f"SELECT max(coalesce(price, '-Infinity'{CAST})) FROM jobs": [[100.0]],
}

with cluster("--lakes", 1) as c:
    c.publish("field", 1, "CREATE TABLE jobs(id INTEGER PRIMARY KEY, price REAL);")
    c.create("acme", "field")
    c.rows("acme", "INSERT INTO jobs(price) VALUES (9.5), (20), (100), (NULL)")
    try:
        got, want = [c.lake("field", sql) for sql in QUERIES], list(QUERIES.values())
    except Failure as failure:
        finish(failure.is_clear_refusal, f"refused: {failure}")
    finish(got == want, f"expected {want}, got {got}")
