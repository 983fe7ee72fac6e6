"""Beside a DATETIME or untyped column that has held only NULL, coalesce makes numbers text, so 9 is greater than 10."""

# H5. No row has ever had text, and PostgreSQL and the home agree. The control has one value in each.

import sys

from harness import cluster, finish

QUERIES = [
    "SELECT coalesce(moved_to, due) FROM jobs WHERE id = 1",
    "SELECT id FROM jobs ORDER BY coalesce(agreed, hours) DESC LIMIT 1",
    "SELECT count(*) FROM jobs WHERE coalesce(moved_to, due) = due",
    "SELECT max(coalesce(agreed, hours)) FROM jobs",
    "SELECT max(CASE WHEN id = 7 THEN agreed ELSE hours END) FROM jobs",
    "SELECT max(n) FROM (SELECT agreed n FROM jobs UNION ALL SELECT hours FROM jobs) u",
    "SELECT coalesce(agreed + 1, hours + 1) FROM jobs ORDER BY id",
    "SELECT coalesce(agreed, hours) FROM jobs GROUP BY coalesce(agreed, hours) ORDER BY 1",
    """WITH RECURSIVE w AS (SELECT id, agreed FROM jobs WHERE id = 1
       UNION ALL SELECT j.id, j.agreed FROM jobs j JOIN w ON j.id = w.id + 1)
       SELECT * FROM w ORDER BY id""",
]
with cluster("--lakes", 1) as c:
    c.publish("field", 1, "CREATE TABLE jobs(id INTEGER PRIMARY KEY, due EPOCH, hours INTEGER);")
    c.create("acme", "field")
    c.rows("acme", "INSERT INTO jobs VALUES (1, 1790000000, 10), (2, 1810000000, 9)")
    c.publish("field", 2, "ALTER TABLE jobs ADD moved_to EPOCH; ALTER TABLE jobs ADD agreed;")
    if "--control" in sys.argv:
        c.rows("acme", "UPDATE jobs SET moved_to = due, agreed = hours WHERE id = 2")
    home = [c.rows("acme", sql) for sql in QUERIES]
    lake = [c.lake("field", sql) for sql in QUERIES]
    finish(lake == home, f"the home gives {home}, and the lake {lake}")
