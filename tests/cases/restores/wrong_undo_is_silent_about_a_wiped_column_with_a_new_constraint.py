"""An undo says that there is nothing to put back, though a rebuild wiped a column's values.

Promise: ST7, which lists what it leaves. The old values would fit the new NOT NULL, too.
Cause: `wiped::by` drops a column that is defined otherwise, and nothing then mentions it.
With --control the new column has no new constraint.
"""

from harness import Rows, cluster, finish
from rollouts_kit import IS_CONTROL, Shop

RULE: str = "" if IS_CONTROL else "NOT NULL"

with cluster() as c:
    shop = Shop(c, "CREATE TABLE jobs(id INTEGER PRIMARY KEY, cost INT, state TEXT);", "acme")
    shop.write("acme", "INSERT INTO jobs VALUES (1, 50, 'open'), (2, 70, 'done')")
    shop.publish(
        f"""CREATE TABLE n(id INTEGER PRIMARY KEY, cost INT, state TEXT {RULE} DEFAULT 'new');
        INSERT INTO n(id, cost) SELECT id, cost FROM jobs;
        DROP TABLE jobs; ALTER TABLE n RENAME TO jobs;"""
    )
    assert shop.upgrades("acme")
    done = c.cli("db", "restore", "acme", "--undo-upgrade", 2)
    rows: Rows = c.rows("acme", "SELECT state FROM jobs ORDER BY id")
said: str = done.stdout + done.stderr
finish(
    rows == [["open"], ["done"]] or "state" in said,
    f"expected the states back or named, got {rows}: {said!r}",
)
