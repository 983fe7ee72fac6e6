"""An undo neither puts back nor lists a wiped column, if the release read it in a WHERE.

Promise: ST7: it "lists what it leaves".
Cause: `wiped::by` takes any read by a statement that writes for a copy.
With --control the column is not read. Any mention of the column passes.
"""

from harness import Rows, cluster, finish
from rollouts_kit import IS_CONTROL, Shop

WIPE: str = "ALTER TABLE jobs DROP state; ALTER TABLE jobs ADD state TEXT;"

with cluster() as c:
    shop = Shop(c, "CREATE TABLE jobs(id INTEGER PRIMARY KEY, cost INT, state TEXT);", "acme")
    shop.write("acme", "INSERT INTO jobs VALUES (1, 50, 'open')")
    release = WIPE if IS_CONTROL else f"UPDATE jobs SET cost = 0 WHERE state = 'void'; {WIPE}"
    shop.publish(release, abandon_writes=["jobs.state"])
    assert shop.upgrades("acme")
    done = c.cli("db", "restore", "acme", "--undo-upgrade", 2)
    rows: Rows = c.rows("acme", "SELECT state FROM jobs")
said: str = done.stdout + done.stderr
finish(rows == [["open"]] or "state" in said, f"the column still has {rows}, after {said!r}")
