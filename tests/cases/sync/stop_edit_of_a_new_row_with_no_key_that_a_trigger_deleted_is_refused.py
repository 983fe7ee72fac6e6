"""The only writer's pushes fail once it edits its pushed new row with no key, which the home's trigger has deleted.

Y1 and E2. Cause: `has_half` in crates/sync/src/notes/keyless.rs takes a similar row for that one, changed by another.

With --control, the edit comes before the delete.
"""

from harness import cluster, finish
from live_kit import CONTROL, TURSO_JS, Phone

SCHEMA = """CREATE TABLE jobs(id TEXT PRIMARY KEY); CREATE TABLE tags(job, tag);
CREATE TRIGGER tidy AFTER DELETE ON jobs BEGIN DELETE FROM tags WHERE job = old.id; END"""
WRITES = ["DELETE FROM jobs WHERE id = 'b'", "UPDATE tags SET tag = 'later' WHERE job = 'b'"]

with cluster() as c:
    c.publish("field", 1, SCHEMA)
    c.create("acme", "field")
    phone = Phone(c, TURSO_JS, "acme/schema/1")
    phone.sql("INSERT INTO jobs VALUES ('a'), ('b')")
    phone.sql("INSERT INTO tags VALUES ('a', 'urgent'), ('b', 'urgent')")
    phone.push()
    refusal = phone.refusal(*WRITES[:: -1 if CONTROL else 1], "push")
    got = c.rows("acme", "SELECT * FROM tags")
    finish(not refusal and got == [["a", "urgent"]], f"the home has {got}. {refusal}")
