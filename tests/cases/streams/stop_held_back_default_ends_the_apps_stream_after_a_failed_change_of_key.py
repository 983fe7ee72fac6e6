"""Once one database has failed a change of key, each later release that adds a default to that table ends the app's stream.

F4, and docs/live.md. Nobody writes, and no two rows share a key. With --control, the new columns have no default.
"""

import time

from harness import cluster, finish
from rollouts_kit import IS_CONTROL, Shop
from schemas_kit import rebuild

with cluster("--lakes", 1) as c:
    shop = Shop(c, "CREATE TABLE t(a INT, b INT); CREATE TABLE z(x);", "acme")
    shop.write("acme", "INSERT INTO t VALUES (1, 1), (2, 2)", "INSERT INTO z VALUES (1), (1)")
    shop.publish(
        rebuild("t", "(a INT PRIMARY KEY, b INT)", "a, b") + "CREATE UNIQUE INDEX one ON z(x)"
    )
    assert not shop.upgrades("acme")
    ended: list[str] = []
    for column in ["due", "crew"]:
        cursor = shop.query("SELECT * FROM t")["snapshot"]
        shop.publish(f"ALTER TABLE t ADD {column} {'' if IS_CONTROL else 'DEFAULT 5'}")
        time.sleep(4)
        shop.query("SELECT 1")
        if shop.events(cursor) is None:
            ended.append(column)
    finish(not ended, f"the stream ended at the releases of {ended}")
