"""In an outage, a large release that is put off also stops the readers of the version before it."""

# P9. guarantees.md excepts only the clients that name the newest version. But a database that has been
# idle since version 2, which only added a column, is never taken to 2 alone: it tries for 3, which
# doesn't fit the buffer, and stays on 1. So the app in production, on 2, can't read until the store is
# back. In the control a client has used the database since version 2 was published.

import sys

from harness import finish
from known_kit import regions, rows_within
from nodes import dev

FILL = """WITH RECURSIVE n(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM n WHERE i < 1000)
INSERT INTO jobs(body) SELECT hex(randomblob(1000)) FROM n"""
READ = "SELECT count(*) FROM jobs"

with regions(1, "--buffer", "16MiB", "--lakes", 1) as c:
    c.publish("field", 1, "CREATE TABLE jobs(id INTEGER PRIMARY KEY, state TEXT, body TEXT)")
    c.create("acme", "field")
    for _ in range(10):
        c.rows("acme", FILL)
        c.lake("field", READ)
    c.publish("field", 2, "ALTER TABLE jobs ADD COLUMN note TEXT")
    if "--control" in sys.argv:
        c.rows("acme/schema/2", READ)

    dev(c, "cut", "lake", "store")
    c.publish("field", 3, "UPDATE jobs SET state = 'open'")
    rows = rows_within(c, "acme/schema/2", READ, 45)
    finish(rows == [[10000]], f"expected [[10000]] as version 2 within 45 s, got {rows}")
