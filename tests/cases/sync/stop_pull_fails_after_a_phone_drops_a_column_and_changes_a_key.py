"""Once a phone has dropped a column of an own table and changed a key there, its pulls fail until it pushes.

Y2 and E2: the error is `no such column`, with no advice. An app that pulls before it pushes never syncs again.

Cause: `note_keys` in crates/sync/src/notes/triggers/keys.rs now has the replay's trigger set an own table's other
columns too. The draft table avoids compiling that at the update, but the replay inserts into the notes.

With --control, the phone drops no column.
"""

from harness import cluster, finish
from live_kit import CONTROL, TURSO_JS, TURSO_PYTHON, Phone

with cluster() as c:
    got = {}
    for db, client in ("js", TURSO_JS), ("python", TURSO_PYTHON):
        c.create(db)
        c.rows(db, "CREATE TABLE jobs(id TEXT PRIMARY KEY, fax, state)")
        c.rows(db, "INSERT INTO jobs VALUES ('a', 'none', 'open')")
        phone = Phone(c, client, db, db)
        if not CONTROL:
            phone.sql("ALTER TABLE jobs DROP COLUMN fax")
        phone.sql("UPDATE jobs SET id = 'b'")
        c.rows(db, "INSERT INTO jobs(id) VALUES ('z')")
        phone.refusal("pull")
        got[db] = phone.refusal("pull", "push") or c.rows(db, "SELECT id FROM jobs ORDER BY 1")
    finish(all(it == [["b"], ["z"]] for it in got.values()), str(got))
