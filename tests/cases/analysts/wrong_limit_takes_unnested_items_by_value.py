"""A LIMIT or OFFSET over unnest, VALUES or a falling series picks items by value, if a table is read.

8330c90b gave their order only to lists and windows, so `string_agg` over a LIMIT has the wrong items.
"""

# H5; docs/analysts.md: they follow the order "of their subquery, as a LIMIT does, or that of the items".
# repeatable/inherited.rs: only `reader` asks has_order, and a limit still asks order_in. The expected
# rows are PostgreSQL 15's. The control's items rise.

import sys

from harness import Failure, cluster, finish

A, B, C = (1, 2, 3) if "--control" in sys.argv else (3, 1, 2)
QUERIES = {
    f"SELECT id FROM jobs WHERE id = (SELECT a FROM unnest(ARRAY[{A}, {B}, {C}]) a LIMIT 1)": [[A]],
    """SELECT string_agg(tag, '') FROM
        (SELECT unnest(string_to_array(tags, ',')) AS tag FROM jobs WHERE id = 1 LIMIT 2) z""": [
        [f"{A}{B}"]
    ],
}

with cluster("--lakes", 1) as c:
    c.publish("field", 1, "CREATE TABLE jobs(id INTEGER PRIMARY KEY, tags TEXT);")
    c.create("acme", "field")
    c.rows("acme", f"INSERT INTO jobs VALUES (1, '{A},{B},{C}'), (2, ''), (3, '')")
    try:
        got, want = [c.lake("field", sql) for sql in QUERIES], list(QUERIES.values())
    except Failure as failure:
        finish(failure.is_clear_refusal, f"refused: {failure}")
    finish(got == want, f"expected {want}, got {got}")
