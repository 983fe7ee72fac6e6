"""In a join with no equality, a cast inside a CASE fails on the rows that the CASE keeps from it."""

# H5. DataFusion's physical projection pushdown computes each one-sided part of a nested loop's
# filter beneath the join, for every row (`join_proj_push_down_3` in EXPLAIN). The same goes for
# `guard AND cast > other`, and for a correlated EXISTS with `<`. The control joins on an equality.

from connectors_kit import CONTROL
from harness import Failure, cluster, finish

SQL = f"""SELECT a.id FROM jobs a JOIN jobs b ON a.id {"=" if CONTROL else ">="} b.id
          WHERE CASE WHEN a.kind = 'num' THEN a.cost::int > 20 ELSE b.id > 5 END"""

with cluster() as c:
    c.publish("field", 1, "CREATE TABLE jobs(id INTEGER PRIMARY KEY, kind TEXT, cost TEXT);")
    c.create("acme", "field")
    c.rows("acme", "INSERT INTO jobs VALUES (1, 'num', '25'), (2, 'word', 'n/a')")
    try:
        got: object = c.lake("field", SQL)
    except Failure as failure:
        got = str(failure)
    finish(got == [[1]], f"PostgreSQL has [[1]], and the lake {got}")
