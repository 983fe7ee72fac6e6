"""`--only-deleted` brings back a stored generated value that today's formulas don't give. 0.4.1 is right.

An own table is rebuilt with another formula for a virtual column that the stored one reads. In the control the
stored column's own formula changes.
"""

import sys

from harness import cluster, finish, now

GROSS = "net + net * {0} / 100" if "--control" in sys.argv else "net + tax"
TABLE = (
    "CREATE TABLE {1}(id INTEGER PRIMARY KEY, net, tax AS (net * {0} / 100), gross AS ("
    + GROSS
    + ") STORED)"
)
with cluster("--lakes", 1) as c:
    c.create("acme")
    c.rows("acme", TABLE.format(10, "bills"))
    c.rows("acme", "INSERT INTO bills(id, net) VALUES (1, 100), (2, 100)")
    before = now()
    c.rows("acme", "DELETE FROM bills WHERE id = 2")
    c.rows("acme", TABLE.format(20, "b"))
    c.rows("acme", "INSERT INTO b(id, net) SELECT id, net FROM bills")
    c.rows("acme", "DROP TABLE bills")
    c.rows("acme", "ALTER TABLE b RENAME TO bills")
    c.manage("POST", "history/acme/restore", {"at": before, "only_deleted": True})
    rows = c.rows("acme", "SELECT net, tax, gross FROM bills")
finish(rows == [[100, 20, 120]] * 2, f"net, tax and gross are {rows}")
