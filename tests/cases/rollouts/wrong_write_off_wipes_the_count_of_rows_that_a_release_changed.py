"""After a write-off, `schema status` says that a release has changed no rows, though a recovered database has its changes."""

import time

from harness import finish, until
from nodes import find, kill
from ops_kit import declare_dead, regions, run
from rollouts_kit import Shop

with regions(3) as c:

    def changed() -> int:
        return int(shop.status()["rollout"]["rows_changed"])

    shop = Shop(c, "CREATE TABLE jobs(id INTEGER PRIMARY KEY, cost INTEGER);")
    c.manage("PUT", "databases/acme", {"region": "ap-south", "app": "shop"})
    shop.write("acme", "INSERT INTO jobs VALUES (1, 750), (2, 90)")
    shop.publish("UPDATE jobs SET cost = 0;", ["acme"])
    assert shop.upgrades("acme") and until(lambda: changed() == 2, 20)
    c.lake("shop", "SELECT 1")
    # Nothing shows when the driver has next surveyed the groups.
    time.sleep(10)
    lost = find(c, "ap-south")
    kill(lost)
    declare_dead(c, lost)
    run(c, "cluster", "write-off", "--recover-to", "eu-west", "--switched-off")
    assert c.rows("acme", "SELECT sum(cost) FROM jobs") == [[0]]
    finish(changed() == 2, f"the release changed 2 rows, and its status says {changed()}")
