"""From JavaScript, a pull fails until a push if the file has changed a text key of an own table.

Y2. In 0.4.0 the pull succeeds, and loses the change.
Cause: Turso 0.7 replays the update by its new key. A trigger that mended this would outlast a `DROP TABLE`, so
`refuse_replaying_keys` in crates/sync/src/notes/triggers/keys.rs fails the pull.

With --control, the phone pushes first.
"""

from harness import cluster, finish
from live_kit import CONTROL, TURSO_JS, Phone

with cluster() as c:
    c.create("acme")
    c.rows("acme", "CREATE TABLE jobs(id TEXT PRIMARY KEY)")
    c.rows("acme", "INSERT INTO jobs VALUES ('a')")
    phone = Phone(c, TURSO_JS, "acme")
    phone.sql("UPDATE jobs SET id = 'b'")
    c.rows("acme", "INSERT INTO jobs VALUES ('z')")
    refusal = phone.refusal(*(["push"] if CONTROL else []), "pull", "push")
    rows = c.rows("acme", "SELECT id FROM jobs ORDER BY 1")
    finish(not refusal and rows == [["b"], ["z"]], f"the home has {rows}. {refusal}")
