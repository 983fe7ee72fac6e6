"""A pause keeps a new formula from a database, but analysts get its column by that formula.

Promise: H21. Virtual columns have the values that a home would give.
Cause: `Staged` in crates/analytics/src/computed/staged.rs tells databases apart only
during a stage, and not during the pause of a version that had none. 0.4.0 has this too. The
project's marked case covers only a failed upgrade. With --control the rollout is resumed.
"""

from harness import cluster, finish
from rollouts_kit import IS_CONTROL, Shop
from schemas_kit import rebuild

TABLE = "(id INTEGER PRIMARY KEY, net INTEGER, gross INTEGER AS (net * {} / 100))"
NAMES = [f"shop-{n}" for n in range(40)]

with cluster() as c:
    shop = Shop(c, f"CREATE TABLE bills{TABLE.format(119)};", *NAMES)
    for name in NAMES:
        shop.write(name, "INSERT INTO bills VALUES (1, 100)")
    shop.publish(rebuild("bills", TABLE.format(121), "id, net"))
    shop.steer(pause=True)
    held = next(name for name in NAMES if shop.version(name) == 1)
    if IS_CONTROL:
        shop.steer(percent=100)
        assert shop.upgrades(held)
    home = c.rows(held, "SELECT gross FROM bills")
    lake = shop.query(f"SELECT gross FROM bills WHERE _db = '{held}'")["rows"]
    finish(home == lake, f"the home has {home}, and analysts get {lake}")
