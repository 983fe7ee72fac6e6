"""A database refuses requests for long after a withdrawal has called off its large upgrade."""

# Control: the release is withdrawn once the upgrade is over.

import time
from contextlib import suppress

from harness import Failure, cluster, finish, until
from rollouts_kit import IS_CONTROL, Shop

FILL: str = """WITH RECURSIVE s(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM s WHERE i < 1000)
INSERT INTO jobs SELECT NULL, 0, hex(randomblob(300)) FROM s"""
# It takes some seconds, as a backfill of a few hundred MB would.
BACKFILL: str = "UPDATE jobs SET n = n + length(hex(zeroblob(600000 + id % 2)))"

with cluster("--buffer", "8MiB", "--lakes", 1) as c:
    shop = Shop(c, "CREATE TABLE jobs(id INTEGER PRIMARY KEY, n INT, notes TEXT)", "acme")
    for _ in range(8):
        shop.write("acme", FILL)
        c.lake("shop", "SELECT 1")
    # A first release tells how long the second takes.
    started: float = time.monotonic()
    shop.publish(BACKFILL)
    assert until(lambda: shop.version("acme") == 2, 120)
    duration: float = time.monotonic() - started
    c.lake("shop", "SELECT 1")
    published: float = time.monotonic()
    shop.publish(BACKFILL)
    time.sleep(duration * 0.6)
    if IS_CONTROL:
        assert until(lambda: shop.version("acme") == 3, 120)
    shop.withdraw()
    with suppress(Failure):
        c.rows("acme", "SELECT count(*) FROM jobs", patience=0)
    assert until(lambda: shop.failed() or shop.version("acme") > 2, 120)
    ended: float = time.monotonic()
    refusals: list[str] = []

    def is_served() -> bool:
        try:
            c.rows("acme", "SELECT count(*) FROM jobs", patience=0)
            c.rows("acme", "UPDATE jobs SET n = 1 WHERE id = 1", patience=0)
        except Failure as failure:
            refusals.append(str(failure))
            return False
        return True

    until(is_served, 120)
    took, waited = ended - published, time.monotonic() - ended
finish(
    waited < max(3, took),
    f"the upgrade ended after {took:.0f} s, and the database served {waited:.0f} s later: "
    f"{refusals[-1:]}",
)
