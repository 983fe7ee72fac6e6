"""A withdrawal frees a paused backfill in a database that is listed as failed and has been mended."""

from harness import Failure, cluster, finish, until
from rollouts_kit import Shop

with cluster() as c:
    shop = Shop(c, "CREATE TABLE jobs(id INTEGER PRIMARY KEY, title, price);", "acme", "bolt")
    shop.write("bolt", "INSERT INTO jobs VALUES (1, 'pump', 750), (2, 'pump', 900)")
    shop.publish("UPDATE jobs SET price = price / 100; CREATE UNIQUE INDEX one ON jobs(title);")
    shop.publish("UPDATE jobs SET price = 0;")
    assert shop.upgrades("acme") and not shop.upgrades("bolt")
    shop.steer(pause=True)
    shop.write("bolt", "DELETE FROM jobs WHERE id = 2")
    shop.withdraw()
    assert shop.upgrades("acme")

    def prices() -> list[list[int]]:
        return c.rows("bolt", "SELECT price FROM jobs")

    if until(lambda: prices() != [[750]], 4):
        finish(False, f"nobody resumed the backfill, and the price is {prices()}")
    try:
        c.rows("bolt/schema/3", "SELECT 1")
        finish(False, "the withdrawn version is served")
    except Failure as failure:
        assert failure.code == "VERSION_RETIRED", failure
    assert "--to 100%" in c.cli("schema", "status", "shop").stdout

    shop.steer(percent=100)
    until(lambda: shop.version("bolt") == 4, 30)
    shop.publish("ALTER TABLE jobs ADD due;")
    finish(prices() == [[7]], f"once it is resumed, the price is {prices()}")
