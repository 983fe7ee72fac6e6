"""Two releases undone in turn leave a damaged cell that no client wrote, if a client wrote another cell of its row.

Version 2 zeroes the prices, a client adds a note, and version 3 deletes the job. Undoing 3 brings it back, and
undoing 2 leaves its price as "written since". A later column with a computed default has the same effect.

Promise: ST7, and docs/schema-changes.md: "To undo both, start with the later".
Cause: `replaced` in crates/history/src/routes/restore/undo/later.rs compares the row that came back with what
version 2 left, and not with what version 3 deleted. Earlier builds fail even the control.
With --control no note is added.
"""

from doubts_kit import insist
from harness import Rows, cluster, finish
from rollouts_kit import IS_CONTROL, Shop

with cluster() as c:
    shop = Shop(c, "CREATE TABLE jobs(id INTEGER PRIMARY KEY, price, note)", "acme")
    shop.write("acme", "INSERT INTO jobs VALUES (1, 100, NULL), (2, 200, NULL)")
    shop.publish("UPDATE jobs SET price = 0")
    assert shop.upgrades("acme")
    if not IS_CONTROL:
        shop.write("acme", "UPDATE jobs SET note = 'seen'")
    shop.publish("DELETE FROM jobs WHERE id = 1")
    assert shop.upgrades("acme")
    c.cli("db", "restore", "acme", "--undo-upgrade", 3).check_returncode()
    insist(c, "acme", "--undo-upgrade", 2, option="--accept saved")
    prices: Rows = c.rows("acme", "SELECT price FROM jobs ORDER BY id")
finish(prices == [[100], [200]], f"the prices were 100 and 200, and are now {prices}")
