"""`WHERE done = $1` with true finds no row once the query also selects a column that was retyped to TEXT."""

# H4, H5. postgres/untyped.rs:41 and :49: if a statement names such a column anywhere, no parameter at all is typed
# unless it is spelled plainly. The control doesn't select that column.

import sys

from connectors_kit import need, postgres_url, settle
from harness import cluster, finish

psycopg = need("psycopg")
ITEMS = "id" if "--control" in sys.argv else "id, zip"

with cluster("--lakes", 1) as c:
    c.publish("field", 1, "CREATE TABLE jobs(id INTEGER PRIMARY KEY, zip INTEGER, done INTEGER);")
    c.create("acme", "field")
    c.rows("acme", "INSERT INTO jobs VALUES (1, 10115, 1), (2, 20095, 0)")
    c.publish("field", 2, "ALTER TABLE jobs ALTER COLUMN zip TO zip TEXT;")
    settle(c, "field")
    with psycopg.connect(postgres_url(c, "field"), autocommit=True) as db:
        got = [row[0] for row in db.execute(f"SELECT {ITEMS} FROM jobs WHERE done = %s", ["true"])]
    finish(got == [1], f"expected row 1, got {got}")
