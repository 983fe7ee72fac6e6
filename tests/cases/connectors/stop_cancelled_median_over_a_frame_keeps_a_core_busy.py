"""`median` over a long frame that moves goes on using a core after it has been cancelled."""

# L2, T4. The query would take many minutes. It is cancelled once it has used 3 s of CPU.
# With --control, the function is `stddev`.

import os
import sys

from connectors_kit import need, postgres_url, settle
from harness import cluster, finish, until
from nodes import find, stat

psycopg = need("psycopg")
SQL = b"""SELECT max(spread) FROM (SELECT stddev(n * 7 % 101) OVER (ORDER BY n
          ROWS BETWEEN CURRENT ROW AND UNBOUNDED FOLLOWING) spread FROM generate_series(1, 200000) n) q"""
if "--control" not in sys.argv:
    SQL = SQL.replace(b"stddev", b"median")

with cluster("--lakes", 1) as c:
    c.publish("field", 1, "CREATE TABLE jobs(id INTEGER PRIMARY KEY);")
    settle(c, "field")
    (node,) = find(c, "lake")

    def used() -> float:
        return sum(map(int, stat(node)[11:13])) / os.sysconf("SC_CLK_TCK")

    def uses(seconds: float) -> bool:
        goal = used() + seconds
        return bool(until(lambda: used() > goal, 30))

    db = psycopg.connect(postgres_url(c, "field"), autocommit=True)
    db.pgconn.send_query(SQL)
    assert uses(3), "the query never ran"
    db.cancel()
    db.close()
    went_on = uses(10)
    finish(not went_on, f"the lake node went on computing: {went_on}")
