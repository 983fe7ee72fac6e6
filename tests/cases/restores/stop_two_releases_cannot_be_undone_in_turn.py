"""Undoing a failed fix and then the release that it was to fix puts nothing back, though no client has written.

Version 2 divides each cost by 100, and version 3 tries to mend that by multiplying. Undoing version 3 gives each cell
exactly the value that version 2 left. Undoing version 2 then leaves every row, as "written since". The other order
fails too, and a restore to a moment would lose later writes.

Promise: ST7, read together: the undo "puts back the cells" that a version changed, and leaves a cell so that no later
write is lost. Here the only later change has itself been undone. The manual's "a cell that has been changed since
stays" can be read to allow it.

Cause: `Fate::after` in crates/history/src/routes/restore/undo/later.rs has no way from `Written` back to `Intact`.

With --control version 3 changes another column.
"""

from harness import cluster, finish
from rollouts_kit import IS_CONTROL, Shop

with cluster() as c:
    shop = Shop(c, "CREATE TABLE jobs(id INTEGER PRIMARY KEY, cost, hours)", "acme")
    shop.write("acme", "INSERT INTO jobs VALUES (1, 1250, 3)")
    fixed = "hours" if IS_CONTROL else "cost"
    for sql in ("UPDATE jobs SET cost = cost / 100", f"UPDATE jobs SET {fixed} = {fixed} * 100"):
        shop.publish(sql)
        assert shop.upgrades("acme")
    for version in (3, 2):
        c.cli("db", "restore", "acme", "--undo-upgrade", version).check_returncode()
    rows = c.rows("acme", "SELECT cost, hours FROM jobs")
finish(rows == [[1250, 3]], f"the job had [1250, 3], and after both undos it has {rows}")
