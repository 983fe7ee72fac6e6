"""In a finalized cluster, an upsert in a file that has not pulled since then deletes the row's children at the home.

Promise: Y1 and P1. The app deleted nothing, and got no error. The README admits only that a file of 0.4.0 can lose
its own change of key. This loses other writers' confirmed rows.
Cause: the pull replays the upsert, which Turso then logs as a delete and an insert. `replaces::mend` in
crates/sync/src/notes/replaces.rs joins them only by a note from the original statement, and an older file took none.
`hazards::guards` has no guard for such a pair.
With --control, the file pulls once after finalizing and before its upsert.
"""

from harness import finish
from live_kit import CONTROL, TURSO_JS, TURSO_PYTHON, Phone
from update_kit import front
from updating_kit import finalize, old_site, update

SCHEMA = """CREATE TABLE jobs(id INTEGER PRIMARY KEY, state TEXT);
CREATE TABLE notes(id INTEGER PRIMARY KEY, job REFERENCES jobs ON DELETE CASCADE);"""
UPSERT = "INSERT INTO jobs VALUES (1, 'done') ON CONFLICT(id) DO UPDATE SET state = excluded.state"

with old_site() as s:
    s.publish(1, SCHEMA)
    door, clients = front(s), {"js": TURSO_JS, "python": TURSO_PYTHON}
    phones = {db: Phone(door, client, f"{db}/schema/1", db) for db, client in clients.items()}
    for db, phone in phones.items():
        s.create(db)
        assert not phone.refusal("INSERT INTO jobs VALUES (1, 'open')", "push", "pull")
    update(s)
    finalize(s)
    got = {}
    for db, phone in phones.items():
        if CONTROL:
            phone.pull()
        s.rows(db, "INSERT INTO notes VALUES (1, 1), (2, 1)")
        refusal = phone.refusal(UPSERT, "pull", "push")
        got[db] = s.rows(db, "SELECT count(*) FROM notes")[0][0], refusal or "no error"
    finish(all(count == 2 for count, _ in got.values()), f"of 2 notes, these are left: {got}")
