"""After a table is moved, a newer client's change of a primary key is neither passed back nor refused, and older clients' writes to that row are then lost.

Promise: no release silently loses an older client's writes, and each version reads what the others write (V15, V17).
Publishing accepts triggers that don't pass keys on. An older client's change of a key is then refused, but a newer one's isn't.
The older client goes on seeing the old key, and its acknowledged updates of that row reach nothing.

`--control` leaves the key as it is.
"""

import re
import sys

from harness import Failure, cluster, finish

EXPAND = (
    "CREATE TABLE items(sku TEXT PRIMARY KEY, stock INTEGER); INSERT INTO items SELECT * FROM parts;"
    + "".join(
        f"""CREATE TRIGGER {a}_i AFTER INSERT ON {a} BEGIN INSERT OR IGNORE INTO {b} VALUES (new.sku, new.stock); END;
CREATE TRIGGER {a}_u AFTER UPDATE OF stock ON {a} BEGIN UPDATE {b} SET stock = new.stock WHERE sku = new.sku; END;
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
    c.rows("acme", "INSERT INTO parts VALUES ('PMUP', 5)")
    try:
        c.publish("stock", 2, EXPAND)
        c.publish("stock", 3, CONTRACT)
        if "--control" not in sys.argv:
            c.rows("acme/schema/3", "UPDATE items SET sku = 'PUMP'")
    except Failure as failure:
        finish(
            failure.is_clear_refusal or failure.code.startswith("SQLITE_CONSTRAINT"),
            f"it was refused with {failure}",
        )
    saved = c.rows("acme/schema/1", "UPDATE parts SET stock = 9 RETURNING *")
    c.manage("PUT", "apps/stock/versions/4", {"sql": "", "retire_before": 3})
    left = c.rows("acme", "SELECT * FROM items")
    finish(saved == left, f"the older client saved {saved}, and what is left is {left}")
