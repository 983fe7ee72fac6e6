"""An undo reports nothing to put back and nothing left, after a rebuild that forgot to copy a column.

Every cost reads NULL after the release. `--undo-upgrade`, which the manual advises "if a release did the damage",
succeeds with "Put back 0 rows, and left 0 rows" and no note. A restore does see this loss, and refuses.

Promise: ST7: it puts back the cells that a version changed, and "lists what it leaves".

Cause: crates/history/src/routes/restore/undo/table.rs pairs columns only by id, and doesn't ask namesakes.rs. The
note on added columns needs a filled value.

With --control an UPDATE blanks the column.
"""

from doubts_kit import insist
from harness import Rows, cluster, finish
from rollouts_kit import IS_CONTROL, Shop

REBUILD: str = """CREATE TABLE next(id INTEGER PRIMARY KEY, title TEXT NOT NULL, cost INTEGER);
INSERT INTO next(id, title) SELECT id, title FROM jobs;
DROP TABLE jobs; ALTER TABLE next RENAME TO jobs;"""

with cluster() as c:
    shop = Shop(c, "CREATE TABLE jobs(id INTEGER PRIMARY KEY, title TEXT, cost INTEGER);", "acme")
    shop.write("acme", "INSERT INTO jobs VALUES (1, 'Pump', 50)")
    shop.publish_or_pass("UPDATE jobs SET cost = NULL;" if IS_CONTROL else REBUILD)
    assert shop.upgrades("acme")
    said = insist(c, "acme", "--undo-upgrade", 2, option="--accept later:2")
    rows: Rows = c.rows("acme", "SELECT cost FROM jobs")
finish(rows == [[50]], f"the undo said {said!r}, and the cost is {rows}")
