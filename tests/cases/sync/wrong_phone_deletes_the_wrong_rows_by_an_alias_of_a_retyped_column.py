"""A phone compares a retyped column as it was written behind `coalesce(...) AS c` or a join in parentheses, and so deletes other rows than the home would.

Promise: docs/sync.md, "your statements compare and sort them as the server does". Only DISTINCT, UNION, USING and
ON CONFLICT are excepted. The README's known issue has only those too.

journal/bugs/phone-compares-a-retyped-column-as-written.md has the cause.

With --control the release also converts the stored values.
"""

import sys

from harness import cluster, finish
from sync_kit import Phone

READS = [
    "SELECT id, coalesce(cost, 0) AS c FROM jobs ORDER BY c",
    "SELECT id, ifnull(cost, 0) AS c FROM jobs WHERE c > 50 ORDER BY id",
    "SELECT v.id, (SELECT cost FROM jobs WHERE id = v.job) AS c FROM visits v ORDER BY c",
    "SELECT v.id FROM (jobs j JOIN visits v ON v.job = j.id) WHERE cost > 50 ORDER BY 1",
]
DELETE = "DELETE FROM jobs WHERE id IN (SELECT id FROM (SELECT id, coalesce(cost, 0) AS c FROM jobs) WHERE c > 50)"

with cluster("--lakes", 1) as c:
    c.publish(
        "field",
        1,
        "CREATE TABLE jobs(id TEXT PRIMARY KEY, cost TEXT); CREATE TABLE visits(id TEXT PRIMARY KEY, job TEXT);",
    )
    for db in "acme", "twin":
        c.create(db, "field")
        c.rows(db, "INSERT INTO jobs VALUES ('a', '7'), ('b', '100'), ('c', '20')")
        c.rows(db, "INSERT INTO visits VALUES ('va', 'a'), ('vb', 'b'), ('vc', 'c')")
    converting = "UPDATE jobs SET cost = cost;" * ("--control" in sys.argv)
    c.publish("field", 2, "ALTER TABLE jobs ALTER COLUMN cost TO cost INTEGER;" + converting)
    phone = Phone(c, "acme/schema/2")
    assert phone.sync() is None
    wrong = 0
    for sql in READS:
        if (home := c.rows("acme/schema/2", sql)) != (local := phone.sql(sql)):
            print(f"{sql}\n  home: {home}\n  phone: {local}")
            wrong += 1
    phone.sql(DELETE)
    assert phone.sync() is None
    c.rows("twin/schema/2", DELETE)
    left, expected = (
        c.rows(f"{db}/schema/2", "SELECT id FROM jobs ORDER BY id") for db in ("acme", "twin")
    )
    finish(
        left == expected and not wrong,
        f"{wrong} reads differ. The phone's DELETE left {left}, and the home's leaves {expected}",
    )
