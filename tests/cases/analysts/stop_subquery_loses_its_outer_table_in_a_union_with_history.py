"""A subquery can't find `jobs.id` of `history.jobs`, if a later arm of the UNION reads `jobs`."""

# H5. The control gives the second arm's table an alias.

from connectors_kit import CONTROL
from harness import Failure, cluster, finish

SQL = f"""SELECT id FROM history.jobs
          WHERE _op = 'insert' AND NOT EXISTS (SELECT 1 FROM jobs live WHERE live.id = jobs.id)
          UNION ALL SELECT id FROM jobs {"other" if CONTROL else ""} ORDER BY 1"""

with cluster() as c:
    c.publish("field", 1, "CREATE TABLE jobs(id INTEGER PRIMARY KEY);")
    c.create("acme", "field")
    c.rows("acme", "INSERT INTO jobs VALUES (1), (2)")
    c.rows("acme", "DELETE FROM jobs WHERE id = 1")
    try:
        got: object = c.lake("field", SQL)
    except Failure as failure:
        got = str(failure)[:80]
    finish(got == [[1], [2]], f"expected [[1], [2]], got {got}")
