"""With `pushOperationsThreshold`, a deleted database's file pushes its rows into a new database of the same name.

Y1, and docs/live.md: "A file of another database, even of the same name: it gets CONFLICT".
Cause: after a pull the origin comes in a batch of its own, which `Cursor::claim` did not look at.

With --control, the client has no threshold.
"""

import live_kit
from harness import cluster, finish
from live_kit import CONTROL, TURSO_JS, Phone

if not CONTROL:
    live_kit.IN_NODE = live_kit.IN_NODE.replace(
        "{ path, url }", "{ path, url, pushOperationsThreshold: 1 }"
    )

with cluster() as c:
    c.publish("field", 1, "CREATE TABLE notes(id INTEGER PRIMARY KEY, body)")
    c.create("acme", "field")
    phone = Phone(c, TURSO_JS, "acme/schema/1")
    phone.pull()
    c.rows("acme", "INSERT INTO notes VALUES (1, 'old tenant')")
    assert not phone.refusal("pull", "INSERT INTO notes VALUES (2, 'old secret')")
    c.manage("DELETE", "databases/acme")
    c.create("acme", "field")
    c.rows("acme", "INSERT INTO notes VALUES (2, 'new tenant')")
    refusal: str = phone.refusal("push")
    got = c.rows("acme", "SELECT * FROM notes")
    finish(got == [[2, "new tenant"]], f"the new database has {got}, after {refusal or 'no error'}")
