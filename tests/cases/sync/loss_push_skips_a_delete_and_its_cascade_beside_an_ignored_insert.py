"""A push leaves out a phone's delete, and so its cascade, if the row is made anew beside an INSERT OR IGNORE.

Promise: Y1 and Y2, a push applies wholly, and triggers and foreign keys act at the home. 0.4.0 runs the delete.
Cause: in crates/sync/src/notes/replaces.rs, `find` pairs a clash note with any earlier or later delete and
insert of its row, even those of other transactions, and `replace` then takes the delete out.
With --control, the last statement is an UPDATE, which takes no note.
"""

from harness import cluster, finish
from live_kit import CONTROL, TURSO_JS, TURSO_PYTHON, Phone

SCHEMA = """CREATE TABLE carts(id TEXT PRIMARY KEY, state TEXT);
CREATE TABLE lines(id TEXT PRIMARY KEY, cart TEXT REFERENCES carts ON DELETE CASCADE)"""
IGNORED = "INSERT OR IGNORE INTO carts VALUES ('mine', 'new')"

with cluster() as c:
    c.publish("field", 1, SCHEMA)
    left: list[object] = []
    for number, client in enumerate([TURSO_JS, TURSO_PYTHON]):
        c.create(db := f"acme-{number}", "field")
        c.rows(db, "INSERT INTO carts VALUES ('mine', 'old')")
        c.rows(db, "INSERT INTO lines VALUES ('old line', 'mine')")
        phone = Phone(c, client, f"{db}/schema/1", db)
        phone.sql("DELETE FROM carts WHERE id = 'mine'")
        phone.sql(IGNORED)
        phone.sql("UPDATE carts SET state = 'new'" if CONTROL else IGNORED)
        phone.sync()
        left += c.rows(db, "SELECT * FROM lines")
        phone.close()
    finish(not left, f"every call succeeded, and the deleted carts still have the lines {left}")
