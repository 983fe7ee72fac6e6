"""In a locked app, a migration that retypes a column and computes it again still stores values that the lock forbids.

Promise: P7, and schema-changes.md: "An upgrade fails if its migration would store such a value", with this very
example.

`--control` rounds the value.
"""

import sys

from harness import Failure, cluster, finish, until

CONTROL = "--control" in sys.argv

VALUE = "round(price * 100)" if CONTROL else "price * 100"
with cluster() as c:
    c.manage(
        "PUT",
        "apps/shop/versions/1",
        {"sql": "CREATE TABLE items(id INTEGER PRIMARY KEY, price REAL)", "locked": True},
    )
    c.create("acme", "shop")
    c.rows("acme", "INSERT INTO items VALUES (1, 19.99), (2, 5.5)")
    sql = f"ALTER TABLE items ALTER COLUMN price TO price INTEGER; UPDATE items SET price = {VALUE}"
    c.manage("PUT", "apps/shop/versions/2", {"sql": sql, "retire_before": 2})
    try:
        rows = c.rows("acme/schema/2", "SELECT price FROM items WHERE typeof(price) <> 'integer'")
    except Failure as failure:
        failed = until(lambda: c.manage("GET", "apps/shop")["failed_upgrades"], 60)
        causes = [it["cause"] for it in c.manage("GET", "apps/shop")["failed_upgrades"]]
        finish(not CONTROL and failed and "locked" in causes[0], f"{failure.message}: {causes}")
    finish(not rows, f"the locked INTEGER column has these other values: {rows}")
