"""If held-back releases make a virtual column stored, an analyst's view has the release's formula.

H21, and docs/analysts.md: "each database that has yet to take it goes by its own". With --control, the upgrade succeeds.
"""

from harness import cluster, finish, until
from rollouts_kit import IS_CONTROL, Shop
from schemas_kit import rebuild

BILLS = "(id INTEGER PRIMARY KEY, net INT {}, size AS {})"
VIEW = "CREATE VIEW totals AS SELECT sum(size) AS total FROM bills;"

with cluster("--lakes", 1) as c:
    shop = Shop(c, f"CREATE TABLE bills{BILLS.format('', '(net + 2)')}; {VIEW}", "acme")
    shop.write("acme", f"INSERT INTO bills VALUES (1, 7), (2, {8 if IS_CONTROL else 7})")
    # One release may not do both.
    new = rebuild("bills", "(id INTEGER PRIMARY KEY, net INT UNIQUE)", "id, net")
    shop.publish(f"DROP VIEW totals; {new}")
    shop.publish(f"ALTER TABLE bills ADD size AS (net * 10) STORED; {VIEW}")
    assert shop.upgrades("acme") == IS_CONTROL
    sql = "SELECT total FROM totals"
    shop.query("SELECT 1")
    until(lambda: c.rows("acme", sql) == c.lake("shop", sql), 30)
    home, lake = c.rows("acme", sql), c.lake("shop", sql)
    finish(home == lake, f"analysts get {lake}, and the home gives {home}")
