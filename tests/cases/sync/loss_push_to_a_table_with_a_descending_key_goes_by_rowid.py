"""In a table with INTEGER PRIMARY KEY DESC, a push loses updates and gives new rows other keys.

Y1: a push applies wholly.

Cause: in SQLite such a key is not the rowid, but Turso's push takes it for one, and sends the phone's rowid
in its place. `Shape::definition` in crates/sync/src/shape.rs could give the copy's column the type INT.

With --control, the key is not descending.
"""

from harness import cluster, finish
from live_kit import CONTROL, TURSO_JS, Phone, verdict

SCHEMA = f"CREATE TABLE jobs(id INTEGER PRIMARY KEY {'' if CONTROL else 'DESC'}, state)"
ORDERS = ["UPDATE jobs SET state = 'done' WHERE id = 7", "INSERT INTO jobs VALUES (30, 'new')"]

with cluster() as c:
    c.publish("field", 1, SCHEMA)
    c.create("acme", "field")
    c.rows("acme", "INSERT INTO jobs VALUES (1, 'open'), (7, 'open')")
    phone = Phone(c, TURSO_JS, "acme/schema/1")
    refusal = phone.refusal(*ORDERS, "push", "pull")
    got = c.rows("acme", "SELECT * FROM jobs ORDER BY id")
    finish(*verdict(refusal, got, [[1, "open"], [7, "done"], [30, "new"]]))
