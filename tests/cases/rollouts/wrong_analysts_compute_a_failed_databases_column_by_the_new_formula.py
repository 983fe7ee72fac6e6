"""A database whose upgrade failed keeps its formula at home, but analysts get the released one."""

from harness import cluster, finish
from rollouts_kit import Shop
from schemas_kit import rebuild

TABLE = "(id INTEGER PRIMARY KEY, net INTEGER {}, gross INTEGER AS (net * {} / 100))"

with cluster() as c:
    shop = Shop(c, f"CREATE TABLE bills{TABLE.format('', 119)};", "acme")
    shop.write("acme", "INSERT INTO bills VALUES (1, 100), (2, 100)")
    shop.publish(rebuild("bills", TABLE.format("UNIQUE", 121), "id, net"))
    assert not shop.upgrades("acme")
    total = "SELECT sum(gross) FROM bills"
    home, lake = c.rows("acme", total), shop.query(total)["rows"]
    finish(home == lake, f"the home's formula gives {home}, and analysts get {lake}")
