"""If a failed upgrade is being tried again, `schema mend` waits for it and then runs on the upgraded rows.

The release turns pounds into pence, and caps a cost at 10,000 pounds. A job above that fails the upgrade. Its owner
corrects it, so the upgrade starts again, and the database is listed as failed until that ends. The operator's
`mend --all-failed "DELETE FROM jobs WHERE cost >= 10000"` is in version 1's pounds, as the command asks. It runs
under version 2, deletes every job of 100 pounds or more, and reports success. A slow statement stands in for many rows.

Promise: `schema mend --help`: the statements are "in the names of the version that the database is on".
docs/schema-changes.md: a mend "makes that write" and then waits "for the next try". A sound database is refused.

Cause: `Control::repair` in crates/control/src/repair.rs checks for a failure first, and then sends the write with no
version and no condition. The home queues it behind the upgrade.

With --control the operator waits until the upgrade has ended.
"""

import time

from harness import cluster, finish, until
from rollouts_kit import IS_CONTROL, Shop

RELEASE = """UPDATE jobs SET cost = cost * 100;
ALTER TABLE jobs ALTER COLUMN cost TO cost INTEGER CHECK (cost < 1000000);
UPDATE jobs SET place = (
  WITH RECURSIVE n(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM n WHERE i < 25000000) SELECT count(*) FROM n);"""

with cluster() as c:
    shop = Shop(c, "CREATE TABLE jobs(id INTEGER PRIMARY KEY, cost INTEGER, place)", "acme")
    shop.write("acme", "INSERT INTO jobs(cost) VALUES (250), (40), (99999)")
    shop.publish(RELEASE)
    assert not shop.upgrades("acme")
    time.sleep(1.5)
    shop.write("acme/schema/1", "UPDATE jobs SET cost = 999 WHERE id = 3")
    if IS_CONTROL:
        assert until(lambda: shop.version("acme") == 2 and not shop.failed(), 60)
    done = c.cli("schema", "mend", "shop", "--all-failed", "DELETE FROM jobs WHERE cost >= 10000")
    assert "UNAVAILABLE" not in done.stdout, "the upgrade outlasted the mend's wait"
    costs = c.rows("acme/schema/2", "SELECT cost FROM jobs")
finish(len(costs) == 3, f"the mend said {done.stdout.strip()!r}, and 3 sound jobs are now {costs}")
