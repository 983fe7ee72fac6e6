"""If a held-back release makes a virtual column stored, analysts get NULL for it.

H21, and docs/analysts.md: "each database that has yet to take it goes by its own". Refusing the release passes too.
With --control, the upgrade succeeds.
"""

import time

from harness import cluster, finish
from rollouts_kit import IS_CONTROL, Shop
from schemas_kit import rebuild

BILLS = "(id INTEGER PRIMARY KEY, net INT {}, size AS {})"
VIEW = "CREATE VIEW totals AS SELECT sum(size) AS total FROM bills;"

with cluster("--lakes", 1) as c:
    shop = Shop(c, f"CREATE TABLE bills{BILLS.format('', '(net + 2)')}; {VIEW}", "acme")
    shop.write("acme", f"INSERT INTO bills VALUES (1, 7), (2, {8 if IS_CONTROL else 7})")
    new = rebuild("bills", BILLS.format("UNIQUE", "(net * 10) STORED"), "id, net")
    shop.publish_or_pass(f"DROP VIEW totals; {new} {VIEW}")
    assert shop.upgrades("acme") == IS_CONTROL
    time.sleep(5)
    sql = "SELECT size FROM bills ORDER BY id"
    home, lake = c.rows("acme", sql), c.lake("shop", sql)
    finish(home == lake, f"analysts get {lake}, and the home gives {home}")
