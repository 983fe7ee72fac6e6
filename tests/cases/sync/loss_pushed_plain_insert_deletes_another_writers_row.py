"""A phone's plain INSERT runs as a REPLACE at the home, and deletes another writer's confirmed row in silence.

Promise: P1 and Y1. The phone never saw that row and ran no REPLACE. 0.4.0 refuses the push for its UNIQUE column.
Cause: in crates/sync/src/notes/replaces.rs, the clash note of an INSERT OR IGNORE is paired with a later
delete of its row and the next insert of any row, which `replace` rewrites as INSERT OR REPLACE.
With --control, the phone runs no INSERT OR IGNORE, so the push is refused and the office's row stays.
"""

from harness import cluster, finish
from live_kit import CONTROL, TURSO_JS, TURSO_PYTHON, Phone

with cluster() as c:
    c.publish("field", 1, "CREATE TABLE invoices(id TEXT PRIMARY KEY, number INT UNIQUE)")
    lost: list[str] = []
    for number, client in enumerate([TURSO_JS, TURSO_PYTHON]):
        c.create(db := f"acme-{number}", "field")
        c.rows(db, "INSERT INTO invoices VALUES ('draft', NULL)")
        phone = Phone(c, client, f"{db}/schema/1", db)
        if not CONTROL:
            phone.sql("INSERT OR IGNORE INTO invoices VALUES ('draft', NULL)")
        phone.sql("DELETE FROM invoices WHERE id = 'draft'")
        phone.sql("INSERT INTO invoices VALUES ('phone', 17)")
        c.rows(db, "INSERT INTO invoices VALUES ('office', 17)")
        phone.refusal("push")
        if ["office", 17] not in (rows := c.rows(db, "SELECT * FROM invoices")):
            lost.append(f"{client} left {rows}")
        phone.close()
    finish(not lost, f"these pushes deleted the office's invoice: {lost}")
