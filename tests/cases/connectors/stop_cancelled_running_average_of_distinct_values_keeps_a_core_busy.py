"""A running `avg(DISTINCT …)` goes on using a core after it has been cancelled."""

# L2, T4. With --control, it sums integers. Each query would take many minutes. It is cancelled once it has used 5 s of CPU.
# The frame is long from the first row, so that one batch outlasts the test.

import os

from connectors_kit import CONTROL, need, postgres_url, settle
from harness import cluster, finish, until
from nodes import find, stat

psycopg = need("psycopg")
SQL = """SELECT max(x) FROM (SELECT {} OVER (ORDER BY n ROWS BETWEEN UNBOUNDED PRECEDING AND 2000000 FOLLOWING) x
         FROM generate_series(1, 3000000) n) q"""
CALLS: list[str] = ["sum(DISTINCT n)" if CONTROL else "avg(DISTINCT n)"]

with cluster("--lakes", 1) as c:
    c.publish("field", 1, "CREATE TABLE jobs(id INTEGER PRIMARY KEY);")
    settle(c, "field")
    (node,) = find(c, "lake")

    def used() -> float:
        return sum(map(int, stat(node)[11:13])) / os.sysconf("SC_CLK_TCK")

    def uses(seconds: float) -> bool:
        goal = used() + seconds
        return bool(until(lambda: used() > goal, 30))

    for call in CALLS:
        db = psycopg.connect(postgres_url(c, "field"), autocommit=True)
        db.pgconn.send_query(SQL.format(call).encode())
        assert uses(5), "the query never ran"
        db.cancel()
        db.close()
        if uses(10):
            finish(False, f"the lake node went on computing {call}")
    finish(True, "each query stopped")
