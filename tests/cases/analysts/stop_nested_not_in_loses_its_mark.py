"""A NOT IN inside an IN fails with the engine's own words, if its condition can never hold."""

# H5. The control's condition can hold.

from connectors_kit import CONTROL
from harness import Failure, cluster, finish

SQL = f"""SELECT id FROM jobs c WHERE id IN (SELECT p.id FROM jobs p WHERE c.n NOT IN
          (SELECT j.id FROM jobs j
           WHERE CASE WHEN j.id > 2 THEN 0 WHEN p.id > 1 THEN {1 if CONTROL else "NULL"} END = 1))"""

with cluster() as c:
    c.publish("field", 1, "CREATE TABLE jobs(id INTEGER PRIMARY KEY, n INTEGER);")
    c.create("acme", "field")
    c.rows("acme", "INSERT INTO jobs VALUES (1, 50), (2, 60)")
    try:
        got: object = c.lake("field", SQL)
    except Failure as failure:
        got = str(failure)
    finish(got == [[1], [2]], f"expected [[1], [2]], got {got}")
