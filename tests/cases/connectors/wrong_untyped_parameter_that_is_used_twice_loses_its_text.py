"""`id = $1 OR json_extract(d, '$.code') = $1` with "007" misses the row whose code is '007'."""

# H4, H5. The control binds the value once for each use.

import sys

from connectors_kit import need, postgres_url, settle
from harness import cluster, finish

psycopg = need("psycopg")
CODE, QTY = "json_extract(d, '$.code')", "json_extract(d, '$.qty')"
ROWS = """INSERT INTO jobs VALUES (1, '{"code": "007", "qty": 2}'),
    (2, '{"code": "x", "qty": 3}')"""
CASES = [f"id = %(q)s OR {CODE} = %(q)s", f"%(q)s IN ({QTY}, {CODE})"]
if "--control" in sys.argv:
    CASES = [f"id = %(q)s OR {CODE} = %(r)s", f"%(q)s = {QTY} OR %(r)s = {CODE}"]

with cluster("--lakes", 1) as c:
    c.publish("field", 1, "CREATE TABLE jobs(id INTEGER PRIMARY KEY, d TEXT);")
    c.create("acme", "field")
    c.rows("acme", ROWS)
    settle(c, "field")
    with psycopg.connect(postgres_url(c, "field"), autocommit=True) as db:
        got = [
            db.execute(f"SELECT id FROM jobs WHERE {it}", {"q": "007", "r": "007"}).fetchall()
            for it in CASES
        ]
    finish(got == [[(1,)]] * 2, f"expected row 1 each time, got {got}")
