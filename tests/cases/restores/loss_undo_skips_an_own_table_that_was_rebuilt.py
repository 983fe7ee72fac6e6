"""An undo silently skips the rows that its release deleted from an own table, if that table has been rebuilt since.

The release's delete cascades into the database's own notes. The customer later rebuilds notes by create, copy, drop
and rename. The undo brings the job back without its note, and says "Undid version 2" with nothing left and no note.

Promise: ST7: it puts back rows "also through triggers and cascades", and "lists what it leaves".

Cause: `written` in crates/history/src/routes/restore/undo/mod.rs filters today's tables by the ids that the upgrade
wrote, so a written table whose id is gone is never looked at.

With --control there is no rebuild. A refusal passes, and so does any mention of the table.
"""

from harness import Rows, cluster, finish
from rollouts_kit import IS_CONTROL, Shop

NOTES: str = "(id INTEGER PRIMARY KEY, job INTEGER REFERENCES jobs ON DELETE CASCADE, body TEXT"

with cluster() as c:
    shop = Shop(c, "CREATE TABLE jobs(id INTEGER PRIMARY KEY, title TEXT);", "acme")
    shop.write(
        "acme",
        "INSERT INTO jobs VALUES (1, 'Pump'), (2, 'Valve')",
        f"CREATE TABLE notes{NOTES})",
        "INSERT INTO notes VALUES (1, 1, 'Gate code'), (2, 2, 'Dog')",
    )
    shop.publish("DELETE FROM jobs WHERE id = 1;")
    assert shop.upgrades("acme")
    if not IS_CONTROL:
        shop.write(
            "acme",
            f"CREATE TABLE new_notes{NOTES} NOT NULL)",
            "INSERT INTO new_notes SELECT * FROM notes",
            "DROP TABLE notes",
            "ALTER TABLE new_notes RENAME TO notes",
        )
    done = c.cli("db", "restore", "acme", "--undo-upgrade", 2)
    rows: Rows = c.rows("acme", "SELECT body FROM notes")
said: str = " ".join((done.stdout + done.stderr).split())
finish(len(rows) == 2 or "notes" in said, f"the undo said {said!r}, and the table has {rows}")
