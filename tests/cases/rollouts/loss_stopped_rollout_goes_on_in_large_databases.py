"""After failures have stopped a rollout, large databases whose upgrade was running or waiting still take it.

The stop calls off the large upgrade that is running, which is then put off, starts again by itself and commits.
So does each one that was waiting for its turn. The migration here blanks a column. An upgrade is large past a
quarter of the buffer, so a small buffer keeps this case quick, and a slow statement stands in for the rows' number.

Promise: ST2 and ST3, and docs/schema-changes.md: the version "pauses within seconds", and after a pause "no further
database takes the newest version, even if its upgrade has begun". Only those that failed "can still be mended".

Cause: `App::open_to` opens a stopped version to a database that `has_failed`. `Home::app_of` in
crates/edge/src/home/stages.rs passes `failed_upgrade`, which is also set while an upgrade is only put off.

With --control an operator also pauses the rollout as soon as it has stopped.
"""

import time

from harness import cluster, finish, until
from rollouts_kit import IS_CONTROL, Shop

COUNT = "WITH RECURSIVE n(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM n WHERE i < {})"
FILL = f"{COUNT.format(1500)} INSERT INTO jobs(code, notes) SELECT i, hex(randomblob(100)) FROM n"
RELEASE = f"""CREATE UNIQUE INDEX one_code ON jobs(code);
UPDATE jobs SET notes = printf('%400s', '');
UPDATE jobs SET place = ({COUNT.format(30_000_000)} SELECT count(*) FROM n);"""

with cluster("--buffer", "2MiB") as c:
    shop = Shop(c, "CREATE TABLE jobs(id INTEGER PRIMARY KEY, code, notes, place)", "large", "bad")
    shop.write("large", FILL)
    shop.write("bad", "INSERT INTO jobs(code) VALUES ('a'), ('a')")
    c.lake("shop", "SELECT 1")
    shop.publish(RELEASE, ["large"])
    logs = list((c.folder / "logs").glob("*.log"))
    assert until(lambda: any("upgrading a large database" in it.read_text() for it in logs), 60)
    shop.steer(databases=["bad"])

    def is_stopped() -> bool:
        status = shop.status()
        return status["rollout"]["state"] == "stopped" and not status["groups_behind"]

    assert until(is_stopped, 60), shop.status()
    if IS_CONTROL:
        shop.steer(pause=True)
    assert shop.version("large") == 1, "the upgrade ended before the stop"
    began = time.monotonic()
    assert until(lambda: any("large upgrade is put off" in it.read_text() for it in logs), 180)
    took_it = until(lambda: shop.version("large") == 2, 60 + 8 * (time.monotonic() - began))
    state = shop.status()["rollout"]["state"]
finish(not took_it, f"the rollout is {state}, and large has since taken version 2: {took_it}")
