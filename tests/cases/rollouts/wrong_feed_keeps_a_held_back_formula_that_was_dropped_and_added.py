"""A consumer keeps a failed database's old values of a remade virtual column, once that database has upgraded.

H21. The upgrade must give the feed the new values.
"""

from harness import cluster, finish, until
from rollouts_kit import Shop

with cluster("--lakes", 1) as c:

    def totals() -> list[int]:
        return [total for (total,) in c.lake("shop", "SELECT total FROM jobs WHERE id = 1")]

    shop = Shop(c, "CREATE TABLE jobs(id INTEGER PRIMARY KEY, price, total AS (price * 2))", "acme")
    shop.write("acme", "INSERT INTO jobs VALUES (1, 5), (2, 5)")
    shop.publish(
        """ALTER TABLE jobs DROP total; ALTER TABLE jobs ADD total AS (price * 3);
        CREATE UNIQUE INDEX one_price ON jobs(price);"""
    )
    assert not shop.upgrades("acme")
    assert until(lambda: totals() == [10], 60)
    loaded = c.manage("GET", "lake")["snapshot"]
    feed = f"SELECT id, total FROM history.jobs WHERE _snapshot > {loaded}"
    assert c.lake("shop", feed) == []
    c.rows("acme/schema/1", "DELETE FROM jobs WHERE id = 2")
    assert until(lambda: shop.upgrades("acme") and totals() == [15], 60)
    changes = c.lake("shop", feed)
    finish([1, 15] in changes, f"the feed gives {changes}")
