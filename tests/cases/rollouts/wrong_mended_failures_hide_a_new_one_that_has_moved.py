"""A rollout doesn't stop if its accepted failures were mended, and its new ones have moved or restarted.

A stage of 100 stops at three further failures (ST3). Three are accepted and mended. Two more fail, and move to
another region, whose edges then restart. The third must stop the rollout.

The control leaves out the moves and the restart.
"""

from harness import finish, until
from nodes import find, kill, start, three_regions
from rollouts_kit import IS_CONTROL, Shop

FIRST, LATER = ([f"{name}-{n}" for n in range(3)] for name in ("first", "later"))
SOUND = [f"sound-{n}" for n in range(100)]


def is_stopped() -> bool:
    return bool(shop.status()["rollout"]["state"] == "stopped")


with three_regions() as c:
    shop = Shop(c, "CREATE TABLE jobs(id INTEGER PRIMARY KEY, title TEXT)", *FIRST, *LATER, *SOUND)
    for db in FIRST + LATER:
        shop.write(db, "INSERT INTO jobs VALUES (1, 'pump'), (2, 'pump')")
    shop.publish("CREATE UNIQUE INDEX one_title ON jobs(title)", FIRST + SOUND)
    assert until(lambda: is_stopped() and not shop.status()["groups_behind"], 120)
    shop.steer(databases=FIRST)
    for db in FIRST:
        shop.write(db, "DELETE FROM jobs WHERE id = 2")
    shop.steer(databases=LATER[:2])
    assert until(lambda: shop.failed() == LATER[:2], 120)
    if not IS_CONTROL:
        for db in LATER[:2]:
            c.cli("db", "move", db, "eu-west").check_returncode()
        edges = [it for it in find(c, "eu-west") if it["role"] == "edge"]
        kill(edges)
        start(c, edges)
        assert until(lambda: shop.failed() == LATER[:2], 120)
    assert not is_stopped()
    shop.steer(databases=LATER)
    finish(until(is_stopped, 60), f"the rollout goes on after the new failures of {shop.failed()}")
