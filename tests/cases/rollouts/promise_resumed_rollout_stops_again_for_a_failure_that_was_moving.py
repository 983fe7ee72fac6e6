"""A rollout that is resumed while its failed database moves stops again, with no further failure.

Promise: docs/schema-changes.md, "After `--to`, only further failures count" (ST3).

Cause: `add_version` in crates/edge/src/new_failures.rs clears `Identity::newly_failed` through `amend`, which skips a
sealed database. The mark travels to the new home, which has already logged the resumption, and counts there as new.

With --control the moves end before the rollout is resumed.
"""

import time
from concurrent.futures import ThreadPoolExecutor, wait

from harness import finish, until
from nodes import three_regions
from rollouts_kit import IS_CONTROL, Shop

ROUNDS = [[f"bad-{turn}-{n}" for n in range(4)] for turn in range(12)]


def is_stopped() -> bool:
    status = shop.status()
    return status["rollout"]["state"] == "stopped" and not status["groups_behind"]


def travel(db: str) -> None:
    for region in ("eu-west", "us-east"):
        c.cli("db", "move", db, region).check_returncode()


with three_regions() as c, ThreadPoolExecutor(4) as pool:
    shop = Shop(c, "CREATE TABLE jobs(id INTEGER PRIMARY KEY, title TEXT)", "other")
    for db in (db for names in ROUNDS for db in names):
        c.create(db, "shop")
        shop.write(db, "INSERT INTO jobs VALUES (1, 'pump'), (2, 'pump')")
    shop.publish("CREATE UNIQUE INDEX one_title ON jobs(title)", ["other"])
    for turn, names in enumerate(ROUNDS):
        while not set(names) <= set(shop.failed()):
            shop.steer(databases=names)
            assert until(is_stopped, 60)
        accepted = shop.failed()
        moves = [pool.submit(travel, db) for db in names]
        if IS_CONTROL:
            wait(moves)
        time.sleep(0.02 + 0.015 * turn)
        shop.steer(databases=names)
        for move in moves:
            move.result()
        if until(is_stopped, 3):
            further = sorted(set(shop.failed()) - set(accepted))
            finish(False, f"it has stopped again, and its further failures are {further}")
finish(True, "no resumed rollout stopped again")
