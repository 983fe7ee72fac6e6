"""An undo fails for good with UNAVAILABLE, if its table has a column that was added by or after that release and then dropped.

Version 2 adds a column and zeroes costs by mistake. Version 3 drops the column again, which is the usual way to
roll back by hand. Every undo and preview then gets "this lake node could not rebuild the database: Query returned
no rows", for as long as a version with the column is live. Found with real Django migrations.

Promise: ST7, "It works for as long as the upgrade is retained", and E2.

Cause: `has_computed_default` in crates/history/src/routes/restore/undo/table.rs asks `pragma_table_info`, which
leaves out a dropped column, as that is stored as a hidden one.

With --control the column stays.
"""

from harness import Rows, cluster, finish
from rollouts_kit import IS_CONTROL, Shop

with cluster() as c:
    shop = Shop(c, "CREATE TABLE jobs(id INTEGER PRIMARY KEY, cost INTEGER);", "acme")
    shop.write("acme", "INSERT INTO jobs VALUES (1, 50)")
    shop.publish("ALTER TABLE jobs ADD COLUMN cents INTEGER; UPDATE jobs SET cost = 0;")
    assert shop.upgrades("acme")
    if not IS_CONTROL:
        shop.publish("ALTER TABLE jobs DROP COLUMN cents;")
        assert shop.upgrades("acme")
    done = c.cli("db", "restore", "acme", "--undo-upgrade", 2)
    rows: Rows = c.rows("acme", "SELECT cost FROM jobs")
finish(rows == [[50]], f"the cost is {rows}, and the undo said {done.stderr + done.stdout!r}")
