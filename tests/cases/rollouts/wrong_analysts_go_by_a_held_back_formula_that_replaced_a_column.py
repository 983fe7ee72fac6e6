"""Analysts get a failed database's rows under a release's formula, if that was dropped and added again.

The same happens if a rebuild makes a stored column virtual and changes its formula.
Promise: H21. "Each database that has yet to take it goes by its own" formulas.
With --control the new column is stored.
"""

from harness import Rows, cluster, finish, until
from rollouts_kit import IS_CONTROL, Shop

KIND: str = "STORED" if IS_CONTROL else "VIRTUAL"
VIEW: str = "CREATE VIEW owed AS SELECT sum(total) AS sum FROM jobs;"

with cluster("--lakes", 1) as c:
    shop = Shop(
        c,
        "CREATE TABLE jobs(id INTEGER PRIMARY KEY, price INT, total INT AS (price * 2));" + VIEW,
        "acme",
    )
    shop.write("acme", "INSERT INTO jobs VALUES (1, 5), (2, 5)")
    shop.publish(
        f"""DROP VIEW owed; ALTER TABLE jobs DROP total;
        ALTER TABLE jobs ADD total INT AS (price * 3) {KIND}; {VIEW}
        CREATE UNIQUE INDEX one_price ON jobs(price);"""
    )
    assert not shop.upgrades("acme")
    home: Rows = c.rows("acme", "SELECT sum FROM owed")
    until(lambda: c.lake("shop", "SELECT sum FROM owed") == home, 30)
    lake: Rows = c.lake("shop", "SELECT sum FROM owed")
finish(home == lake, f"the home has {home}, and analysts get {lake}")
