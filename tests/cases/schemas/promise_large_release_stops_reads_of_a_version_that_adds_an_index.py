"""In an outage, a put-off release stops readers of the one before, if that adds a large index."""

# P9. Version 2 changes no rows, so alone it runs in the outage, as the control shows.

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
    c.publish("field", 2, "CREATE INDEX by_body ON jobs(body)")
    dev(c, "cut", "lake", "store")
    if "--control" not in sys.argv:
        c.publish("field", 3, "UPDATE jobs SET state = 'open'")
    rows = rows_within(c, "acme/schema/2", READ, 45)
    finish(rows == [[10000]], f"expected [[10000]] as version 2 within 45 s, got {rows}")
