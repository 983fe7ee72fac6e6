"""Once a phone has dropped a column of an own table and changed a key there, its pulls fail until it pushes.

Y2 and E2: the error is `no such column`, with no advice. An app that pulls before it pushes never syncs again.

Cause: the trigger that replayed the note of a key set an own table's other columns too.
JavaScript's client is told to push first, which is stop_pull_fails_after_a_change_of_key_in_an_own_table.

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
        refusal = phone.refusal("pull")
        if client == TURSO_JS and "push first" in refusal:
            phone.close()
            phone = Phone(c, client, db, db)
            phone.push()
        got[db] = phone.refusal("pull", "push") or c.rows(db, "SELECT id FROM jobs ORDER BY 1")
    finish(all(it == [["b"], ["z"]] for it in got.values()), str(got))
