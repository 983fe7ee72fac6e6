"""A phone's INSERT OR REPLACE of an existing key fires none of the home's insert triggers, so an audit row is missing.

Promise: Y2 and docs/live.md, by which triggers act at the home. SQLite, a direct write and 0.4.0 all fire it.
The manual now says that the home "updates the row", but names only its children and columns as the effects.
Cause: `replace` in crates/sync/src/notes/replaces.rs takes out the delete, so the insert runs as an update.
With --control, the same statement is sent straight to the home.
"""

from harness import cluster, finish
from live_kit import CONTROL, TURSO_JS, Phone, verdict

SCHEMA = """CREATE TABLE prices(id TEXT PRIMARY KEY, cents INT); CREATE TABLE audit(cents INT);
CREATE TRIGGER priced AFTER INSERT ON prices BEGIN INSERT INTO audit VALUES (new.cents); END"""
REPLACE = "INSERT OR REPLACE INTO prices VALUES ('pump', 200)"

with cluster() as c:
    c.publish("field", 1, SCHEMA)
    c.create("acme", "field")
    c.rows("acme", "INSERT INTO prices VALUES ('pump', 100)")
    phone = Phone(c, TURSO_JS, "acme/schema/1")
    if CONTROL:
        c.rows("acme", REPLACE)
    else:
        phone.sql(REPLACE)
    phone.sync()
    phone.close()
    finish(*verdict("", c.rows("acme", "SELECT * FROM audit"), [[100], [200]]))
