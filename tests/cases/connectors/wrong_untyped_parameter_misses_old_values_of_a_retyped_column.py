"""`HAVING max(cost) > $1` leaves out rows from before `cost` was retyped to INTEGER."""

# H4, H5, V6. The number or the text is picked by the class that a value was written in. psycopg
# sends a str with no type, and the control binds an integer.

import sys

from connectors_kit import need, postgres_url, settle
from harness import cluster, finish

psycopg = need("psycopg")
BOUND = 6 if "--control" in sys.argv else "6"
QUERIES = [
    "SELECT id FROM jobs GROUP BY id HAVING max(cost) > %s",
    "SELECT id FROM jobs WHERE coalesce(cost, 0) > %s",
]

with cluster("--lakes", 1) as c:
    c.publish("field", 1, "CREATE TABLE jobs(id INTEGER PRIMARY KEY, cost TEXT);")
    c.create("acme", "field")
    c.rows("acme", "INSERT INTO jobs VALUES (1, '12'), (2, '5')")
    c.publish("field", 2, "ALTER TABLE jobs ALTER COLUMN cost TO cost INTEGER;")
    c.rows("acme", "INSERT INTO jobs VALUES (3, 40)")
    settle(c, "field")
    with psycopg.connect(postgres_url(c, "field"), autocommit=True) as db:
        got = [db.execute(f"{it} ORDER BY 1", [BOUND]).fetchall() for it in QUERIES]
    finish(got == [[(1,), (3,)]] * 2, f"expected rows 1 and 3 each time, got {got}")
