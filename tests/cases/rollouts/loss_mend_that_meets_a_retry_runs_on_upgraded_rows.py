"""A mend that meets a retry of the upgrade, or prompts one, runs on the upgraded rows.

It is `loss_mend_runs_after_the_upgrade_that_it_was_to_allow` for CI. It goes through databases until a mend has met a
retry, and no order of the two may lose a row.
"""

import time

from harness import Failure, cluster, finish, until
from rollouts_kit import Shop

DATABASES = [f"db-{n}" for n in range(10, 50)]
RELEASE = """UPDATE jobs SET cost = cost * 100;
ALTER TABLE jobs ALTER COLUMN cost TO cost INTEGER CHECK (cost < 1000000);
UPDATE jobs SET place = (
  WITH RECURSIVE n(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM n WHERE i < 1000000) SELECT count(*) FROM n);"""

with cluster() as c:
    shop = Shop(c, "CREATE TABLE jobs(id INTEGER PRIMARY KEY, cost INTEGER, place)", *DATABASES)
    for db in DATABASES:
        shop.write(db, "INSERT INTO jobs(cost) VALUES (250), (40), (99999)")
    shop.publish(RELEASE)
    assert until(lambda: shop.failed() == DATABASES, 120)
    time.sleep(1)  # the least time between two tries
    for db in DATABASES:
        shop.write(f"{db}/schema/1", "UPDATE jobs SET cost = 999 WHERE id = 3")
        refusal = ""
        try:
            c.manage(
                "POST", f"databases/{db}/mend", {"sql": "DELETE FROM jobs WHERE cost >= 10000"}
            )
        except Failure as failure:
            refusal = str(failure)
        costs = c.rows(db, "SELECT cost FROM jobs")
        if len(costs) < 3 or "meanwhile" in refusal:
            finish(len(costs) == 3, f"the three sound jobs of {db} are now {costs}")
finish(False, "no mend met a retry")
