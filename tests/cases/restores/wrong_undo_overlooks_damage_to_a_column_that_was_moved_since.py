"""An undo neither mends nor lists a release's damage to a column that a later release has moved and retired.

Version 2 deletes a job by mistake. Version 3 adds cents, fills it from cost, drops cost and retires the others.
Undoing 2 inserts the job with 0 cents, and its cost is in no column and in no list. In the same way, if version 2
had blanked the costs, the undo says "There was nothing to put back", with no note, and `--app` counts 0 rows left,
so the operator takes the database for unharmed. The script judges the second.

Promise: ST7: it "lists what it leaves", with the old values.

Cause: `UpgradedTable::new` in crates/history/src/routes/restore/undo/table.rs reads only today's columns, so
changes to one that has been retired since are invisible.

With --control the column is not dropped. A refusal passes, and so does any mention of the column.
"""

from harness import Rows, cluster, finish
from rollouts_kit import IS_CONTROL, Shop

MOVE: str = "ALTER TABLE jobs ADD COLUMN cents INTEGER; UPDATE jobs SET cents = cost * 100;"

with cluster() as c:
    shop = Shop(c, "CREATE TABLE jobs(id INTEGER PRIMARY KEY, cost REAL);", "acme")
    shop.write("acme", "INSERT INTO jobs VALUES (1, 5.5)")
    shop.publish("UPDATE jobs SET cost = 0;")
    assert shop.upgrades("acme")
    shop.publish(MOVE + ("" if IS_CONTROL else "ALTER TABLE jobs DROP cost;"), retire_before=3)
    assert shop.upgrades("acme")
    done = c.cli("db", "restore", "acme", "--undo-upgrade", 2)
    rows: Rows = c.rows("acme", "SELECT * FROM jobs")
said: str = " ".join((done.stdout + done.stderr).split())
holds: bool = any(rows[0][1:]) or "cost" in said or "CONFLICT" in said
finish(holds, f"the cost was 5.5, the undo said {said!r}, and the job is {rows}")
