"""A restore names no version, but gets VERSION_RETIRED if one is withdrawn while it writes."""

from concurrent.futures import ThreadPoolExecutor, wait

from harness import Failure, cluster, finish
from rollouts_kit import Shop, moment

ROWS = 200_000
FILL = f"""WITH RECURSIVE n(i) AS (VALUES (1) UNION ALL SELECT i + 1 FROM n LIMIT {ROWS})
    INSERT INTO jobs SELECT i, printf('%050d', i) FROM n"""

with cluster() as c, ThreadPoolExecutor() as pool:
    shop = Shop(c, "CREATE TABLE jobs(id INTEGER PRIMARY KEY, title);", "acme")
    shop.write("acme", FILL)
    shop.publish("ALTER TABLE jobs ADD due;", ["acme"])
    assert shop.upgrades("acme")
    full = moment()
    shop.write("acme", "DELETE FROM jobs")

    restore = pool.submit(c.manage, "POST", "history/acme/restore", {"at": full})
    # A write waits once the restore's transaction is open.
    while not restore.done():
        if wait([pool.submit(shop.write, "acme", "DELETE FROM jobs WHERE 0")], 0.2).not_done:
            break
    shop.withdraw()
    try:
        restore.result()
    except Failure as failure:
        finish(False, f"the restore got {failure}")
    count = c.rows("acme", "SELECT count(*) FROM jobs")
    finish(count == [[ROWS]], f"the restore brought back {count} rows")
