"""A moving `median`, or `lead` past many NULLs, goes on using a core after it has been cancelled."""

# L2, T4. Each query would take many minutes. It is cancelled once it has used 3 s of CPU.
# With --control, the function is `stddev`.

import os

from connectors_kit import CONTROL, need, postgres_url, settle
from harness import cluster, finish, until
from nodes import find, stat

psycopg = need("psycopg")
SQL = """SELECT max(x) FROM (SELECT {} OVER (ORDER BY n ROWS BETWEEN CURRENT ROW AND UNBOUNDED FOLLOWING) x
         FROM generate_series(1, 400000) n) q"""
CALLS = ["median(n * 7 % 101)", "lead(nullif(n, n)) IGNORE NULLS"]
if CONTROL:
    CALLS = ["stddev(n * 7 % 101)"]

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
        assert uses(3), "the query never ran"
        db.cancel()
        db.close()
        if uses(10):
            finish(False, f"the lake node went on computing {call}")
    finish(True, "each query stopped")
