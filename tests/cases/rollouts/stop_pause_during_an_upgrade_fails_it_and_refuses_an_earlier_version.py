"""A pause during an upgrade lists the database as failed, and refuses an earlier version."""

# Version 2 adds a column. Version 3 is a backfill that outgrows its first try's memory, and is
# paused during that try. Control: the rollout is paused once the upgrade is over.

import time

from harness import Failure, cluster, finish, until
from rollouts_kit import IS_CONTROL, Shop

FILL: str = """WITH RECURSIVE s(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM s WHERE i < 10000)
INSERT INTO jobs SELECT NULL, 0, hex(randomblob(500)) FROM s"""
BACKFILL: str = "UPDATE jobs SET n = length(hex(zeroblob(800000 + id % 2)))"

with cluster("--lakes", 1) as c:
    shop = Shop(c, "CREATE TABLE jobs(id INTEGER PRIMARY KEY, n INT, notes TEXT)", "acme")
    shop.write("acme", FILL)
    shop.publish("ALTER TABLE jobs ADD due")
    shop.publish(BACKFILL)
    time.sleep(0.5)
    if IS_CONTROL:
        assert until(lambda: shop.version("acme") == 3, 120)
    shop.steer(pause=True)
    until(shop.failed, 1 if IS_CONTROL else 15)
    refusals: list[str] = []

    def is_served() -> bool:
        try:
            c.rows("acme/schema/2", "UPDATE jobs SET due = 1 WHERE id = 1", patience=0)
        except Failure as failure:
            refusals.append(str(failure))
            return False
        return True

    served: bool = until(is_served, 15)
    failures: object = shop.status()["failed_upgrades"]
finish(served and not failures, f"served: {served}, {refusals[-1:]}, and status lists {failures}")
