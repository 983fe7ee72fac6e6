"""Over Postgres, `t.*` of a WITH query with two unnamed sums fails beside another column named sum."""

# H5. Both get the alias `sum`, and the second's inner name then meets the outer one's. The control
# gives the second an alias.

from analysts_kit import Refused, postgres
from connectors_kit import CONTROL
from harness import cluster, finish

SQL = f"""WITH t AS (SELECT sum(id), sum(n) {"AS other" * CONTROL} FROM jobs)
          SELECT t.*, u.sum FROM t, (SELECT sum(id + n) FROM jobs) u"""

with cluster() as c:
    c.publish("field", 1, "CREATE TABLE jobs(id INTEGER PRIMARY KEY, n INTEGER);")
    c.create("acme", "field")
    c.rows("acme", "INSERT INTO jobs VALUES (1, 5)")
    try:
        got: object = postgres(c, "field", SQL)
    except Refused as refusal:
        got = str(refusal)
    finish(got == [["1", "5", "6"]], f"expected 1, 5 and 6, got {got}")
