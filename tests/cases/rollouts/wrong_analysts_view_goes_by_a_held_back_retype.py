"""An analyst's view of a database whose upgrade failed goes by the release's types and collations, unless a formula changed too.

H21. With --control, the release also redefines a virtual column that no view reads.
"""

from harness import cluster, finish, until
from rollouts_kit import IS_CONTROL, Shop
from schemas_kit import rebuild

BILLS = "(id INTEGER PRIMARY KEY, net {}, who TEXT {}, other AS (id + {}))"
VIEW = (
    "CREATE VIEW totals AS SELECT sum(net / 2) AS half, count(DISTINCT who) AS payers FROM bills;"
)

with cluster("--lakes", 1) as c:
    shop = Shop(c, f"CREATE TABLE bills{BILLS.format('INT', '', 1)}; {VIEW}", "acme")
    shop.write("acme", "INSERT INTO bills VALUES (1, 7, 'ann'), (2, 7, 'Ann')")
    new = BILLS.format("REAL", "COLLATE NOCASE UNIQUE", 2 if IS_CONTROL else 1)
    shop.publish(f"DROP VIEW totals; {rebuild('bills', new, 'id, net, who')} {VIEW}")
    assert not shop.upgrades("acme")
    sql = "SELECT half, payers FROM totals"
    shop.query("SELECT 1")
    until(lambda: c.rows("acme", sql) == c.lake("shop", sql), 30)
    home, lake = c.rows("acme", sql), c.lake("shop", sql)
    finish(home == lake, f"analysts get {lake}, and the home gives {home}")
