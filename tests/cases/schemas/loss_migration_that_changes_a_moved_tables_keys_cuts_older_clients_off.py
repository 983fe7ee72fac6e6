"""Publishing accepts a migration that changes the keys of a moved table's copy, and older clients' writes to those rows are then lost.

Promise: "once the triggers are dropped, a migration ... can't otherwise change the copy until the original's versions are
retired" (V15, schema-changes.md). A change of any other column is refused. These triggers do pass keys on.

`--control` leaves the `UPDATE` out of that migration.
"""

import re
import sys

from harness import Failure, cluster, finish

EXPAND = (
    "CREATE TABLE items(sku TEXT PRIMARY KEY, stock INTEGER); INSERT INTO items SELECT * FROM parts;"
    + "".join(
        f"""CREATE TRIGGER {a}_i AFTER INSERT ON {a} BEGIN INSERT OR IGNORE INTO {b} VALUES (new.sku, new.stock); END;
CREATE TRIGGER {a}_u AFTER UPDATE ON {a} BEGIN UPDATE {b} SET sku = new.sku, stock = new.stock WHERE sku = old.sku; END;
CREATE TRIGGER {a}_d AFTER DELETE ON {a} BEGIN DELETE FROM {b} WHERE sku = old.sku; END;"""
        for a, b in [("parts", "items"), ("items", "parts")]
    )
)
CONTRACT = (
    "".join(f"DROP TRIGGER {it};" for it in re.findall(r"TRIGGER (\w+)", EXPAND))
    + "DROP TABLE parts"
)

with cluster() as c:
    c.publish("stock", 1, "CREATE TABLE parts(sku TEXT PRIMARY KEY, stock INTEGER)")
    c.create("acme", "stock")
    c.rows("acme", "INSERT INTO parts VALUES ('pump', 5)")
    c.publish("stock", 2, EXPAND)
    c.publish("stock", 3, CONTRACT)
    try:
        c.publish(
            "stock", 4, "" if "--control" in sys.argv else "UPDATE items SET sku = upper(sku)"
        )
    except Failure as failure:
        finish(failure.is_clear_refusal, f"it was refused with {failure}")
    c.rows("acme/schema/4", "SELECT * FROM items")
    saved = c.rows("acme/schema/1", "UPDATE parts SET stock = 9 RETURNING *")
    c.manage("PUT", "apps/stock/versions/5", {"sql": "", "retire_before": 3})
    left = c.rows("acme", "SELECT * FROM items")
    finish(saved == left, f"the older client saved {saved}, and what is left is {left}")
